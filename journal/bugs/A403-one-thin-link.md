# A403: One congested link got strong requests refused in all three regions

**Found by** an independent test of service at the limits, on real processes.

**How it showed.** The link between `us` and `ap` carried a third of their writes, and both of `eu`'s were sound. The two fell behind each other by nearly a second each second, and after a minute a third to two thirds of the strong requests failed, in `eu` too.
To cut that link outright cost nothing.

**Cause.** A region asked the third for a stream only if the origin was silent. A trickle passed for a supply.

**Fix.** A stream that was in step, and falls behind the third region's copy while that region's own arrives promptly, is asked for from there too, for a minute (`stream/detour.go`). It needs no new version.
The tester's case then answered every request.

**What failed.** The first form ended a detour when the origin fell silent, which a congested link makes it do. The second took one near the end of a heal over links that were 60% used, and kept it, so that the heal did not end. A detour now ends once the third region's own stream is late. To ask whenever the third region is ahead was not built: it always is after a cut, and such relays had [filled the links](A212-thin-links-fill-with-repeats.md).

**Cost.** The third region's link carries two streams, and the thin one still carries what it can. Once a minute the stream is late for about a second. A link that is already thin when a cut heals gets no detour.

**Test.** `TestStreamsGoRoundOneLinkThatIsTooThin`.
