# A600: A follower that is slow to apply swamps its neighbours' disks, and its own lanes

**Found by** a run on nine machines, in which the host took three of one follower's eight cores.

**How it showed.** At 189,000 requests a second its region failed 21%. The two sound machines read 246 and 314 MB a second from their disks, where the other regions' read about 60.
Their logs' writes became slow, so they passed their leads back and forth. The slow machine's lanes were full, though it had almost no clients.

**Cause.** There were two.

- A follower that held 8 MiB of unapplied entries ignored further ones. Each time it took one more chunk, its leader sent a whole window of 16 MiB, nearly all of it in vain.
  Those entries came from the leader's disk, where one log's lie about 40 KB apart in the ring that all logs share, so each byte cost forty.
- A log gave up waiting for its keys after 40 ms in which no fetch had ended, and read them in its lane, one at a time. On a starved machine such a silence is usual.
  In 135 dumps of its goroutines, a lane was waiting for such a read 86 times. Of 12,455 keys that its cores read in another run, 9,276 had been given up.

**Fix.** The follower takes what was sent, and withholds its acknowledgements, so the leader stops after one window. That is 4 MiB in a regional log. A log waits a second for a silent disk.

| in the simulator, with 40 MB of writes | sent to the slow follower | keys that its core read |
| --- | ---: | ---: |
| entries ignored | 550 MB | 1 |
| giving up after 40 ms | 40 MB | 2,123 |
| both mended | 41 MB | 18 |

On the machines, with that follower held to two cores for 48 s, its cores then read 19 keys, and its leader's reads averaged 3.4 KB, which is the size of a key's.

**What failed.** We first blamed the forty-fold reading, and had the log store read only across gaps of 8 KiB. The leader then made about as many reads as before, and its region still failed 2 to 4%.
That was left out, since the page cache serves all but the first of a ring's readers, and a restarted node catches up faster by large reads.

**Cost.** A slow follower may hold 12 MiB of a regional log and 24 of a strong one, where it held 8. A disk that stops answering reads is noticed up to a second later. No format changed.

**Test.** `TestAFollowerThatIsSlowToApplyIsSentEachEntryOnceAndReadsNothingInItsCore`.
