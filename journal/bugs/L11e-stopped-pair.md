# L11e: A struck pair that had only been stopped went on when it was started

**Found by** a developer who was making or attacking a related fix.

**How it showed.** Two of a shard's processes were stopped and struck with `--powered-off`. They were started again in a cut, together with one node of each other region, and served and acknowledged beside the new group.

**Cause.** Hearing a node of each region was taken to show that the map was current. And the guide said that the flag means "not running", though only a loss of power takes a machine's proof away.

**Fix.** Members that have all restarted wait for the silent machines of their region, and count a newcomer as a possible voter, whenever the strong log is out of reach. The guide now says what the flag's name does.

**Test.** `TestAPairThatWasStoppedAndStruckDoesNotGoOnWhenItIsStarted`.

**Cost.** That wait was only in a cut, and now is also while the strong log waits.
