# A11a: A reboot beside a long-dead machine waits while the strong log is out of reach (open)

**Found by** a developer who was making or attacking a related fix.

**How it shows.** C has been dead for over 15 s, and B reboots. A has stayed up and has every write, but the shard waits for `trust-disks` if the region is cut off, or if another region is away. It served before [L12](L12-lone-voucher.md) was mended.

**In a cut the wait is needed.** To A it looks just like this: A alone was cut off, C returned, B and C went on and took a write, and B's disk was then restored.

**With one region away, one of two waits is needed.** Say that `ap` is away. What A cannot see may be B and C going on with `ap`, since those five are a majority of the strong log.
Each side then has two machines of the region, one other region, and no word of the rest. Both cannot serve, and at present it is the side with a majority of the strong log that does.

The other choice would serve the commoner case: leaving a voter out would need both other regions, and vouching beside a reboot either one. But vouching must be put on record too, in case B was replaced
and the old B returns. So it needs a second register, with other quorums, on disks that may go back. We could not state its safety, and did not build it.

A lease does not help. B and C would have to wait longer than a reboot takes, and a strike must work within 15 s.

**Tests.** `TestARebootBesideALongDeadMachineInACut` and `TestADeadMachineThatHoldsNothingStopsNoShardWhileAnotherRegionIsAway` each have a case that is expected to fail.
