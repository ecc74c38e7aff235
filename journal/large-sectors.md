# Disks with sectors of more than 4 KiB

**Problem.** The stores took a successful `open` with `O_DIRECT` as proof that writes of 4 KiB would work. Linux checks the size only at each
write. On sectors of 16 KiB a node failed its first write and restarted, once a second for ever, and `node --check` passed.

**Options.**

- *Write through the kernel's cache there.* That serves, but the [log](log-store.md) counts on no write touching a sector that has a confirmed
  commit. Four commits would share each sector, and a loss of power could tear three that had been confirmed.
- *Pad commits to the disk's sector.* That is safe, but it is a new format, which the last release could not read back, for disks that are rare.
- **Exit, and say why.** Chosen.

The node, and `node --check`, try one direct write of 4 KiB to a file that has no name, so the check still changes nothing. Asking `statx`
would need a file that exists, and Linux 6.1. A file system that has no unnamed files is not checked.
