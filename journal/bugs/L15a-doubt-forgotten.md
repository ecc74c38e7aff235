# L15a: after half an hour the Go client said that a write in doubt never took effect

**Found by** a tester of the clients, on real processes.

**How it showed.** A strong increment with the caller's own id ended in `ErrUnknown`, and its region was cut off. Each repeat was `ErrUnknown` too, until at 30 minutes one was a plain `ErrNoQuorum`. The increment had counted.

**Cause.** [L15](L15-refused-repeat.md)'s fix forgot a doubt once no repeat could settle it.

**Fix.** Doubts go into a filter that forgets nothing, and reads no clock.

**Test.** `TestADoubtIsNeverForgotten`.

**Cost.** One MiB in a client that has had such a doubt. A refusal of another of the caller's ids can be reported as `ErrUnknown`: by reckoning one in 20,000 after 100,000 doubts, and more after more.
So is every refusal of an id that is used again after it was in doubt.
