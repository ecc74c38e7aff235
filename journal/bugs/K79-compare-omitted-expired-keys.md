# K79: `compare` omitted keys that had expired for lack of a given-up `PERSIST`

**Found by** an independent test of recoveries, on real processes.

**How it showed.** A strike gave up the `PERSIST` of three keys, which then expired. `compare` said that the cluster lacked nothing.

**Cause.** It judged each cell alone. The elements had reached the cluster, so it took their absence for a later deletion. A given-up `EXPIRE` that extended a key hid them in the same way.

**Fix.** A live value or element that the cluster lacks is listed if the key's last change of deadline is not known to have arrived. The line is not `certain`, since a client may have deleted it.
To list only the deadline would not have told an operator what to put back.

**Test.** `TestWhatExpiredForLackOfALaterDeadlineIsListed`.
