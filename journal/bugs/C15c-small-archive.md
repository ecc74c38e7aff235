# C15c: an archive of 8 KB took 1.4 GB to check

**Found by** the review of 0b1e928.

**How it showed.** `tidemark restore --check` took 1.4 GB for a crafted archive of 8 KB.

**Cause.** A page may have 16 MiB, and was decoded whole. Zeros compress to nothing and read as empty items, each of 3 bytes in the page and 72 in memory.

**Fix.** A page is decoded 16,384 items at a time, and a check reads at most eight parts at once.

**Test.** `TestASmallArchiveCannotTakeMuchMemory`.

**Cost.** A check uses eight cores at most.
