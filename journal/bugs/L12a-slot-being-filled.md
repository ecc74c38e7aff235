# L12a: A voter that was left out as the slot was filled vouched alone

**Found by** a developer who was making or attacking a related fix.

**How it showed.** C returned to its vacant slot. B acknowledged the start of that change, and was cut off before its end. A and C went on and took a write. Then A lost its disk while C was away, and B and A went on without the write.

**Cause.** B [vouches while the slot is being filled](A11-death-beside-a-reboot.md). A's log had the end of the change, and so showed no vacancy. Leaving B out was then no founding, and the register could not tell B.

**Fix.** The slot counts as vacant, for leaving a voter out, until a participant has applied the end of the change. That needed the other voter.

**Test.** `TestAVoterThatWasLeftOutAsTheSlotWasFilledLearnsOfIt`.

**Cost.** An answer has one more field. If both remaining processes restart before their next checkpoint after a slot is filled, and the third machine is away, they need the strong log or `strike --powered-off`.
