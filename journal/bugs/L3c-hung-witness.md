# L3c: A witness whose disk had hung forgot the successor

**Found by** a developer who was making or attacking a related fix.

**How it showed.** A machine was replaced beside one whose disk had hung. The successor and the third machine took a write, and stopped. The hung one restarted, the old one was put back, and the two went on without the write.

**Cause.** A hung member promises a bootstrap without writing to its disk. Its memento kept the term, but only the disk was to keep [the lives of those who took part](L3-replaced-machine.md).

**Fix.** The memento keeps them too.

**Test.** `TestAWitnessWhoseDiskHadHungRemembersTheSuccessor`.

**Cost.** A memento is 256 bytes for each log, and was 64.
