# Bugs

One file for each: who found it, how it showed, what caused it, how it was fixed, and which test shows it.
L is a loss or a wrong answer, C a crash, hang or way in, A a refusal of service that was owed, and T a fault in the tests.

- [L1: A log that had been left behind outranked the present one](L1-abandoned-log.md)
- [L1a: A region resumed on writes that had been given up](L1a-streams-given-up.md)
- [L1b: A history had a generation that the register never gave out](L1b-skipped-generation.md)
- [L1c: A struck machine never rejoined a history with lower terms](L1c-lower-terms.md)
- [L1m: A shard map that had been given up made the cluster erase its data](L1m-map-given-up.md)
- [L1n: A shard map that had been given up has removed the machines with the data](L1n-holders-removed.md)
- [L1r: A successor from a history that was given up stood in for the machine that had a write](L1r-proven-successor.md)
- [L1s: A machine that was paused through a restore seconded its own map](L1s-paused-through-a-restore.md)
- [L1t: One disk's map had drained a shard's machines, and the shard started again while they were silent](L1t-drained-and-silent.md)
- [L1u: One disk's map had removed one of a shard's machines, which had the last copy of a write](L1u-one-holder-removed.md)
- [L1v: A map from before a move does without the machine that the shard had moved to](L1v-earlier-map.md)
- [L35: A copy from an outdated region brings back a spent tally](L35-spent-tally-in-a-copy.md)
- [F0: A span repeated a write whose tombstone had been collected](F0-span-repeats-a-deleted-write.md)
- [V10: A `PARTIAL` read went backward within one region](V10-partial-read-went-backward.md)
- [V11: `PARTIAL` left out writes that were made after the heal](V11-partial-skipped-a-new-write.md)
- [V12: `PARTIAL` stopped working when one machine of a lost region booted](V12-partial-ended-with-one-boot.md)
- [V13: A node that held no shard ignored `PARTIAL`](V13-partial-with-no-shard.md)
- [V14: An eventual read waited for its token behind a `WATCH`, and `TIME` joined a partial pair](V14-level-rewritten-in-several-places.md)
- [V15: A throttle that had closed never opened while commits took over 275 ms](V15-throttle-never-reopened.md)
- [V16: A delay of 100 ms was taken for a flood](V16-delay-taken-for-a-flood.md)
- [V17: Requests with a long `TIMEOUT` that could not finish shut a node](V17-patient-requests-shut-a-node.md)
- [V18: Large reads with a long `TIMEOUT` got other users' small reads refused](V18-patient-requests-starved-the-rest.md)
- [V19: Connections held memory that no limit counted](V19-memory-that-was-not-counted.md)
- [V20: A lane read a strong request's key after the server had reused its bytes](V20-key-used-after-its-reply.md)
- [V21: A connection's bare strong commands queued with no bound (the rate is open)](V21-bare-strong-commands-queue.md)
- [N20: Pipelined bare commands each waited a whole timeout for the same shard](N20-bare-waits-for-a-shard-added-up.md)
- [F22: A replica that was behind looked ahead without a budget](F22-look-ahead-without-a-budget.md)
- [F53: A blocked follower was refused a cursor that was still good](F53-blocked-follower-refused.md)
- [T: The simulator panicked when one fault crashed a machine that another waited for](T-simulator-waited-for-a-crashed-disk.md)
- [F11: The change feed never gave a busy key to a slow reader](F11-feed-never-gave-a-busy-key.md)
- [F28: One broken link stranded writes for their whole timeout](F28-lost-proposal.md)
- [K4: Spans and a replay left a key with different vectors](K4-spans-and-a-replay-differ-in-a-vector.md)
- [K40: A machine that returned stalled its region](K40-rejoin-stalled-its-region.md)
- [A14a: Scans and backups waited for a fold](A14a-scans-waited-for-the-fold.md)
- [F8a: A copy with no leader started a cursor again](F8a-leaderless-copy-restarted-a-cursor.md)
- [K100: A true `trust-disks` made followers start again](K100-true-word-restarted-followers.md)
- [K101: A strong read starts again for ever beside a slow commit](K101-read-rounds-start-again.md)
- [K110: A stale node gave a follower a removed entry, after its effects](K110-stale-node-gave-a-removed-entry.md)
- [K86: The oracle for `XFOLLOW` missed a recovery](K86-oracle-missed-a-recovery.md)
- [K68: The checks forgave requests that were owed an answer](K68-checks-forgave-what-was-owed.md)
- [K41: Clients that stayed are refused while a leap is revealed](K41-refused-after-a-leap.md)
- [K91: A chain of spans went at the pace of the slowest region](K91-chain-into-a-slow-log.md)
- [K92: Two failures that looked like stalls beside a copy](K92-a-slow-copy-taken-for-a-stall.md)
- [K41r: A shard that takes no span still reveals its backlog after a leap](K41r-copied-shards-reveal-late.md)
- [K49: Requests fail while a machine refills](K49-refill-under-load.md)
- [K42: A slow log was taken for one with a backlog](K42-slow-log-taken-for-a-backlog.md)
- [L2: one flipped bit in a manifest left a hole in the store](L2-manifest-hole.md)
- [L2a: a missing or emptied write-ahead log left a hole in the store](L2a-log-hole.md)
- [L2b: one flipped bit in the newest write-ahead log erased the sound writes after it](L2b-newest-log.md)
- [L2c: harm to the end of the newest log hid harm before it](L2c-harmed-twice.md)
- [L2d: a manifest that was harmed together with its receipt left a hole in the store](L2d-manifest-and-receipt.md)
- [L2e: a write-ahead log that was emptied together with its receipt left a hole in the store](L2e-log-and-receipt.md)
- [L2f: a write-ahead log that was removed together with its receipt left a hole in the store](L2f-log-and-receipt-removed.md)
- [L3: A machine that was replaced counted as proof](L3-replaced-machine.md)
- [L3a: Old machines that are all put back in a cut serve their old data](L3a-old-machines-in-a-cut.md)
- [L3b: A machine that was put back got its proof again without catching up](L3b-proof-given-back.md)
- [L3c: A witness whose disk had hung forgot the successor](L3c-hung-witness.md)
- [L3d: Two old machines outvoted the rebooted one that had seen one of them replaced](L3d-rebooted-witness.md)
- [L3e: A prepare that only the witness got gave the proof back](L3e-lost-prepare.md)
- [L3f: A bootstrap counted on a promise that was on no disk](L3f-promise-on-no-disk.md)
- [L3h: A machine that only rebooted could lose a true proof](L3h-rival-of-itself.md)
- [L4: an old attempt ran after its id was forgotten](L4-late-attempt.md)
- [L4a: a suspension that nobody witnessed](L4a-suspended-with-no-witness.md)
- [L4b: a last repeat met several delays in a row](L4b-several-delays.md)
- [L4c: a write waited behind others on its connection](L4c-behind-others.md)
- [L4d: four waits of an attempt were not counted](L4d-waits-that-were-not-counted.md)
- [L4e: a process that had yet to hear a node passed for its witness](L4e-not-yet-a-witness.md)
- [L4f: a repeat waited between two of its pieces](L4f-between-two-pieces.md)
- [L4g: A Go client that was paused sent an acknowledged write again when it woke](L4g-paused-client.md)
- [L5: a restore succeeded while a node lacked the data](L5-restore-straggler.md)
- [L5a: a restore took a firewall for a stopped node](L5a-refused-connection.md)
- [L5b: a restore succeeded although the home region had lost most of it](L5b-restore-over-a-recovery.md)
- [L5c: two backups into one folder both succeeded, and left a damaged one](L5c-two-backups-one-folder.md)
- [L5d: Two restores at once both succeeded, and left a mixture](L5d-two-restores.md)
- [L5e: A restore that stood still wrote into the next cluster at its addresses](L5e-restore-into-the-next-cluster.md)
- [L5f: A restore counted a key that it had left out](L5f-restored-count.md)
- [L5g: A backup whose shard left the node and came back (no bug)](L5g-tap-of-a-shard-that-moved.md)
- [L5h: A region that went back just after a restore denied restored keys](L5h-back-to-before-a-restore.md)
- [L5i: Two regions went back after a restore, and one denied restored keys](L5i-two-regions-back-into-a-restore.md)
- [L6: A stale grave dropped a live value](L6-stale-grave.md)
- [L7: A restored region brought deleted data back](L7-deleted-data-returns.md)
- [L7a: A merge that was given up could lead to one that keeps deleted data](L7a-merge-after-merge.md)
- [L8: A write that came in a copy stayed in one region](L8-rows-ahead.md)
- [L8a: A snapshot brought back a write that had come in a copy, and had been given up](L8a-rows-given-up.md)
- [L8b: Disks from the middle of a merge brought back a write that had been given up](L8b-rows-of-a-later-epoch.md)
- [L8c: A snapshot's strays passed for others that had been claimed since](L8c-strays-counted-anew.md)
- [L9: After two regions lost their disks, causal reads missed strong writes](L9-two-regions-lost.md)
- [L9a: A region vouched for a strong write that it lacked, which was then deleted](L9a-early-word.md)
- [L9b: The fences on an old disk let a token miss a strong write](L9b-fences-on-an-unproven-disk.md)
- [L10: A read of a deleted key went backward](L10-missing-past.md)
- [L10a: A staged merge could drop a cart's past](L10a-past-of-a-staged-cart.md)
- [L11: Striking two machines that were only cut off made two groups](L11-struck-pair.md)
- [L11a: A struck machine that still ran gave stale answers to tokens](L11a-struck-reader.md)
- [L11b: a struck machine erased its copy as it started](L11b-struck-copy-erased-at-start.md)
- [L11c: a struck machine that was removed and added again erased its copy](L11c-struck-and-added-again.md)
- [L11d: a process that was struck twice erased the second copy](L11d-struck-twice.md)
- [L11e: A struck pair that had only been stopped went on when it was started](L11e-stopped-pair.md)
- [L12: A voter that had been left out vouched alone](L12-lone-voucher.md)
- [L12a: A voter that was left out as the slot was filled vouched alone](L12a-slot-being-filled.md)
- [L12b: A newcomer that a lone voucher had let in was taken never to have voted](L12b-unrecorded-newcomer.md)
- [L12c: A leaver that had only promised seconded a vacancy](L12c-promised-away.md)
- [L12d: A move beside a vacant slot left two pairs](L12d-changing-pair.md)
- [L12e: A voucher that was powered off had moved its group](L12e-moved-alone.md)
- [L12f: The map let go of a leaver that had a vote again](L12f-leaver-votes-again.md)
- [L13: A false word for one region sold a hold twice in another](L13-word-in-strong-logs.md)
- [L14: a cluster could be founded with too few copies](L14-too-few-copies.md)
- [L14a: an earlier release's `init` could still found too few copies](L14a-earlier-init.md)
- [L15: the Go client said that a write in doubt never took effect](L15-refused-repeat.md)
- [L15a: after half an hour the Go client said that a write in doubt never took effect](L15a-doubt-forgotten.md)
- [L16: A relayed batch from a lost history passed the fence](L16-relayed-batch.md)
- [L17: a node set aside the last copy of a write](L17-damaged-is-not-empty.md)
- [L17a: Two ways in which a log was given up without being set aside](L17a-logs-not-set-aside.md)
- [L18: A region that lost a shard forgot its `ONCE` ids](L18-ids-lost-with-a-shard.md)
- [L18a: A merge that is given up leaves writes without their ids](L18a-merged-without-ids.md)
- [L18b: A continued copy brought writes without their ids](L18b-rows-without-ids.md)
- [L18c: The agreed state gives a write back without its id](L18c-agreed-without-ids.md)
- [L18d: A strong write came back from a stream without its id](L18d-strong-write-without-id.md)
- [L18k: The floor hid a strong write that the log had lost, and its repeat took effect](L18k-floor-passed-a-lost-write.md)
- [L18m: A write that was given up counted beside its repeat](L18m-given-up-beside-its-repeat.md)
- [L18n: A strong log that had been given up counted a write beside its repeat](L18n-abandoned-strong-log.md)
- [L18e: A hidden write that nobody had lost stopped its key's checkouts](L18e-hidden-but-not-lost.md)
- [L18f: A write that came back without its id left its key in doubt (open for busy keys and strong writes)](L18f-ids-through-the-agreed-state.md)
- [L18g: A repeat overtook a strong write that was still in a stream](L18g-overtaken-in-a-stream.md)
- [L18p: A repeat took effect again after its user's rights had changed](L18p-id-that-depended-on-rights.md)
- [L18q: A write that was taken for a repeat takes effect after a change of rights](L18q-one-id-for-two-commands.md)
- [F30a: A key past its limit refused writes that did not grow it](F30a-full-key-refuses-updates.md)
- [F34a: A prefix with a pattern's special byte could not be scanned](F34a-quoted-prefix.md)
- [A user who may only write could test a set for members](P65-writer-learns-members.md)
- [A80: An idle cluster never copied strays](A80-strays-in-an-idle-cluster.md)
- [A81: Five scripts passed only by the luck of their seeds](A81-lucky-seeds.md)
- [T6: Tests that changed with version 4](T6-changed-tests.md)
- [T7: Tests that changed with local disks, echoes, overload control and one leader](T7-changed-tests.md)
- [T8: Tests that changed with scripts, several keys, in-sync sets and large repairs](T8-changed-tests.md)
- [T10: Tests that changed with the new names, the cold heal and the last mends](T10-changed-tests.md)
- [F33: Alerts fired that were not true](F33-untrue-alerts.md)
- [F1: A region destroyed keys that another had extended](F1-extended-key-destroyed.md)
- [F1r: A lagging region holds up writes to expired keys elsewhere](F1r-lag-holds-up-expired-keys.md)
- [F1d: What was deleted after it had expired came back](F1d-deleted-after-expiry.md)
- [F1s: A strong extension held up writes for as long as a cut lasted](F1s-strong-extension-in-a-cut.md)
- [F2: `DEL` and `HDEL` removed writes that they never saw](F2-deletion-of-unseen-writes.md)
- [F3: Eventual additions acted without their token](F3-eventual-additions.md)
- [F5: A cancelled deadline returned, and expired data showed in the next life](F5-lives-of-a-key.md)
- [F1h: A write destroyed a key whose extension had arrived and was hidden](F1h-hidden-extension.md)
- [F1p: A region that woke from a pause destroyed keys that another had extended](F1p-own-stall.md)
- [F5j: A strong read's mark let an expired field return](F5j-strong-mark-was-bare.md)
- [F5k: The feed's listing left out a key that had leftovers](F5k-listing-left-out-a-key.md)
- [F5m: An upgrade in a cut brought expired hashes back](F5m-upgrade-in-a-cut.md)
- [F5q: A key that shows no lifetime loses a field](F5q-endless-key-loses-a-field.md)
- [F5r: Filling a deleted key brought back a field that had expired elsewhere](F5r-refill-revived-expired-field.md)
- [F5s: Of two concurrent deadlines, the wrong one decided what outlasted a refill](F5s-rival-deadlines.md)
- [F5t: A purge brought back a field that had expired](F5t-purge-revived-expired-field.md)
- [F5u: An `EXPIRE` destroyed an item that a heal had spared](F5u-spared-field-swept-later.md)
- [F5v: A key that both sides left to expire never does](F5v-cancelled-into-no-deadline.md)
- [F5w: A heal took writes by a deadline that never came](F5w-marked-in-a-backlog.md)
- [F5x: An expired field returned if another log had set its deadline](F5x-first-deadline-bound-one-origin.md)
- [X6: A TTL that was set just after a change of leader was up to 200 ms too long](X6-ttl-late-after-a-handover.md)
- [N8: A backup or an export made the expiring part of a key last for good](N8-backup-made-a-part-last.md)
- [N1: A deadline that a DEL had removed in time took a field](N1-removed-deadline-took-a-field.md)
- [X2: The later of two concurrent TTLs did not always decide](X2-later-choice-did-not-decide.md)
- [X3: GETDEL left an expired value, which an extension brought back](X3-getdel-left-an-expired-value.md)
- [X4: A busy key made an erasure end too soon, or never](X4-erasure-and-busy-keys.md)
- [X5: A struck region's old EXPIRE destroyed a SET that was made after the strike](X5-purge-gave-a-set-an-old-deadline.md)
- [X7: After the upgrade, a key's next write brought back expired increments](X7-upgrade-revived-increments.md)
- [X8: A SET after the DEL of a TTL kept the last life's increments](X8-set-kept-the-last-life.md)
- [X9: A field that was told its key's TTL stayed for good](X9-told-field-lost-its-ttl.md)
- [X10: Writes that a PERSIST had kept went at a later write](X10-returned-writes-went-again.md)
- [X11: A strong field that raced a removal lost its TTL](X11-strong-field-that-raced-twice.md)
- [X12: A purge took the TTL off a field, though that TTL was not lost](X12-purge-took-a-fields-ttl.md)
- [N5: A watched transaction overwrote a weaker SET that overtook it](N5-watch-overtaken.md)
- [X100: Increments that overflowed only together wrapped round](X100-count-wrapped-round.md)
- [X101: A rate limiter's count never expires (a limit, whose fix destroyed increments)](X101-limiter-never-expired.md)
- [X102: A key that is extended at the last moment seems to expire elsewhere (open)](X102-extension-at-the-last-moment.md)
- [X103: A key's earlier life returns when two later deadlines prove removed (open)](X103-forgotten-deadline.md)
- [X200: A watched transaction had two stamps, and starved beside a busy key](X200-two-stamps-and-endless-offers.md)
- [X201: One count past 64 bits kept a whole backup from being restored](X201-wide-count-spoiled-a-backup.md)
- [N7: Expired increments went on counting](N7-expired-increments-count.md)
- [N8a: An addition to a restored key gave all of its parts the longest lifetime](N8a-restored-parts-join.md)
- [X1: A restarted region expired keys that had been extended while it was down](X1-restarted-region-expired-keys.md)
- [F5y: A `PERSIST` that lost brought expired fields into the next life](F5y-persist-that-lost.md)
- [F5z: At version 3, a backup held an expired hash with no deadline](F5z-backup-revived-an-expired-hash.md)
- [K89: A struck region brings back a strong write without the one before it](K89-strong-write-without-its-cause.md)
- [F2r: A key that was deleted and filled again refused writes with ids](F2r-refill-refused-ids.md)
- [F7: Reads showed keys long after their deadlines](F7-overdue-reads.md)
- [F7a: A causal MGET showed values after their deadlines](F7a-overdue-in-a-snapshot.md)
- [F13: An addition destroyed the type that its key hid](F13-hidden-type-destroyed.md)
- [F6: A used `ONCE` id answered a different command](F6-one-id-for-two-commands.md)
- [F6a: A repeat that got another command's reply ended the node](F6a-reply-of-another-shape.md)
- [F6b: A `DEL` of several keys under a used id advised a retry that could not work](F6b-deletion-under-a-used-id.md)
- [F8: `XFOLLOW` passed over entries after a loss](F8-follower-skipped-entries.md)
- [P28: Pipelined bare commands each waited a whole timeout for the same token](P28-bare-waits-added-up.md)
- [P66: A removed user read values that were written after the reload](P66-removed-user-read-on.md)
- [F9: A causal `MGET` was torn until `tidemark upgrade`](F9-mget-at-version-2.md)
- [K56: The documents understated the bugs, and weakened the promises](K56-documents-understated.md)
- [P110: `XFOLLOW` gives entries again after a loss](P110-entries-given-again.md)
- [P61: `--insecure` sends a password without TLS](P61-password-without-tls.md)
- [W30: A fresh read is stale after time that no clock counted (open)](W30-time-that-no-clock-counts.md)
- [W31: A key that a reader found expired comes back (open)](W31-expired-key-returns.md)
- [W32: A trial cluster acknowledges writes from one disk](W32-trial-cluster-has-one-disk.md)
- [K73, K44, K85: Tests that had been eased, and what they show](K73-eased-tests-restored.md)
- [K65: Tests that failed now and then, and checks that could not fail](K65-flaky-and-lenient-tests.md)
- [L18r: After 32 recoveries, an old token made the strong log forget the latest](L18r-history-replaced-by-its-past.md)
- [L18s: A struck region brought back a write whose repeat the strong log had lost too](L18s-list-of-keys-lost.md)
- [L18t, A45 to A47: An annulled value undid other writes, and a removal shielded an entry](L18t-value-put-back.md)
- [L18u: A repeat was told that its write was back, while a contest kept that away](L18u-told-that-it-was-back.md)
- [L18v: A repeat was told to read the key while its write was still on its way back](L18v-told-before-it-was-back.md)
- [L18w, L18x: A contested region acknowledged writes that its emptying destroyed](L18w-writes-of-a-contested-region.md)
- [L19: An eventual `SET` did not replace what its token named](L19-eventual-set.md)
- [L20: A read that got `WRONGTYPE` could be followed by an older one](L20-errors-without-tokens.md)
- [L21: A deleted count came back after many losses of disks](L21-strong-log-went-back.md)
- [L22: Commands ran behind a setting that was refused before it was looked at](L22-behind-a-refused-setting.md)
- [L23: The checkout example lost an item that was added during a checkout](L23-item-added-during-a-checkout.md)
- [L23a: The Node example added an item twice after a long stall](L23a-resent-too-late.md)
- [L23b: In the examples, a slow request put an old token back in the cookie](L23b-late-cookie.md)
- [L24: an old node that was late to stop gave a new, empty cluster its identity](L24-identity-across-releases.md)
- [L25: A typed command in double quotes was stored with other bytes](L25-quoted-bytes.md)
- [L26: The Go client followed its address to another region, where a repeat counted again](L26-client-followed-a-name-abroad.md)
- [L31: After a shard had left a node and come back, strong requests got the replies of others](L31-tickets-reused.md)
- [L28: Two runs of `init` with different lists founded two clusters](L28-two-founders.md)
- [L29: The end of a TLS record passed for the end of a pipeline](L29-pipeline-ended-early.md)
- [L30: A quote inside a typed word was stored as part of it](L30-quote-inside-a-word.md)
- [L32: A `DEL` while a table stood in garbled a large cart for good](L32-borrowed-names.md)
- [L33: A lost strong write from a fast clock came back with a struck region, and undid a later one](L33-lost-write-from-a-fast-clock.md)
- [L34: A lost strong write that returns is not ordered before the strong writes since](L34-lost-write-out-of-order.md)
- [K5: A struck region that returns gives up its lone strong writes (open)](K5-struck-regions-strong-writes.md)
- [K5a: A struck region gives up strong writes that nobody has asked about (open)](K5a-untouched-strong-writes.md)
- [C1: one `DEL` stopped a region's stream for good](C1-too-large-for-the-stream.md)
- [C1a: other regions showed part of a large publication](C1a-publication-in-part.md)
- [C1b: a snapshot with a large record never got through](C1b-snapshot-of-a-large-record.md)
- [C1c: one piece of a snapshot could still silence its source](C1c-piece-on-a-slow-link.md)
- [C2: small writes that met large values exhausted memory](C2-small-writes-large-values.md)
- [C2a: a large field was saved with its neighbour's row](C2a-wrong-row-saved.md)
- [C2b: a stand-in refused tokens that its own table had given out](C2b-stand-in-refused-its-tokens.md)
- [C3: one entry could need any amount of memory](C3-effort-of-an-entry.md)
- [C3a: two kinds of work that nothing bounded](C3a-work-that-was-not-counted.md)
- [C3b: while a gap was open, each small request compared a whole cart](C3b-compared-at-every-poll.md)
- [C4: a restart read all large values into memory](C4-warming.md)
- [C5: a disk that a backlog had filled stayed full](C5-full-disk.md)
- [C5a: a follower with a smaller disk filled it, and stayed full](C5a-smaller-follower.md)
- [C5b: regions that were all full of backlog stayed full after the heal](C5b-all-regions-full.md)
- [C5c: regions of three machines that were all full ran down to their last byte](C5c-equal-disks.md)
- [C5d: regions that were all full had no room for each other's backlogs](C5d-no-room-for-each-other.md)
- [C5e: a restart beside a follower with a spent disk stopped the shard for good](C5e-restart-beside-a-spent-disk.md)
- [C5f: a region whose disks were spent did not come back from restarts](C5f-spent-region-restarts.md)
- [C5g: a region whose disks were spent did not come back from a power cut](C5g-spent-region-power-cut.md)
- [C5h: disks can still be too full to free themselves (open)](C5h-too-full-to-free.md)
- [C5i: a full region stopped a healthy one's checkouts](C5i-full-region-held-back-a-healthy-one.md)
- [C5j: a full region that came back on older disks never got its own stream back](C5j-own-stream-in-step.md)
- [C5k: the window of a full region held up its leap, and one exhausted machine abroad cost it its room](C5k-window-and-leap.md)
- [C6: a cut-off region stalled once its backlog passed the limit](C6-backlog-read-for-each-write.md)
- [C7: fields in descending order hung every replica](C7-order-of-fields.md)
- [C7a: a wide write read its fields from the disk one by one](C7a-wide-writes-read-field-by-field.md)
- [C8: a burst of strong writes to one thread hung its node](C8-strong-burst.md)
- [C8a: strong requests that raced a large write killed or hung their node](C8a-priced-before-the-key-was-filled.md)
- [C9: requests that failed were not charged for their work](C9-failing-requests.md)
- [C10: reads of cold, large keys were all held in memory at once](C10-cold-large-reads.md)
- [C10a: one user's flood slowed other users](C10a-floods-are-not-shared-by-user.md)
- [C10b: one user's scans kept out all others'](C10b-scans-of-one-user.md)
- [C10c: a flood of large cold keys got the same user's small ones refused](C10c-small-keys-behind-large.md)
- [C11: A leader whose map lacked a voter panicked](C11-unknown-voter.md)
- [C12: one login could take every connection](C12-one-user-took-every-connection.md)
- [C12a: three lesser faults of security](C12a-lesser-ways-in.md)
- [C13: callers with no password slowed every client](C13-strangers-slowed-every-client.md)
- [C13a: a user's TLS key updates held up every client](C13a-key-updates-of-a-user.md)
- [C14: a forged token outlived its key](C14-forged-token-signed-again.md)
- [C14a: an honest session was refused after a key was retired](C14a-honest-session-refused.md)
- [C14b: an old honest token took a newer one with its key](C14b-merged-with-an-old-token.md)
- [C15a: `dev` never got ready after its first node was removed](C15a-dev-after-remove.md)
- [C15b: a reload could lock out every admin](C15b-reload-without-an-admin.md)
- [C15c: an archive of 8 KB took 1.4 GB to check](C15c-small-archive.md)
- [C15d: a truncated memento killed its node, and a deleted one went unnoticed](C15d-harmed-memento.md)
- [D1: A medium error restarted its node for ever](D1-medium-error.md)
- [D2: A disk whose reads hung went unnoticed](D2-hung-reads.md)
- [D3: Local disks served with a time that was behind by the outage](D3-time-behind-by-an-outage.md)
- [D3a: One slow clock has a rebooted region stamp its writes too early](D3a-one-slow-clock.md)
- [D3b: A reboot that sets fast clocks right loses writes](D3b-clocks-set-right.md)
- [D4: Files that were put back into a local disk's folder were believed](D4-files-put-back.md)
- [D5: An absent region filled the others' small disks](D5-backlogs-filled-small-disks.md)
- [D6: Small disks that plain writes had filled refused deletions](D6-small-disks-refused-deletions.md)
- [D60: Pricing a range changed how much an entry does](D60-pricing-changed-an-entrys-effort.md)
- [D7: A shard on local disks waited for a machine that had never held it](D7-waited-for-a-stranger.md)
- [C15e: a sector that always failed restarted its node for ever](C15e-bad-sector.md)
- [C16: encodings had changed under the same format numbers](C16-formats-not-raised.md)
- [C17: strong reads filed all of their keys' ids again, until every node refused writes](C17-receipts-filed-again.md)
- [A1: a shard that stopped in one region refused clients of the other two](A1-stopped-shard.md)
- [A1a: A stopped shard holds back all of its region's writes (open)](A1a-stopped-shard-holds-back-its-region.md)
- [A2: A restart beside a machine that was refilling stopped the shard](A2-copying-voter.md)
- [A3: a leader that heard but could not send stopped its shards](A3-mute-machine.md)
- [A4: a quorum that took over 2 s stopped other regions](A4-slow-quorum.md)
- [A4a: a leader that was leaving led on, and strong requests stopped](A4a-leaver-leads-on.md)
- [A4b: service came back late when a quorum needed a laggard](A4b-late-with-a-laggard.md)
- [A4c: two slow candidates deferred to each other for ever](A4c-mutual-deference.md)
- [A4d: the oracle owed service while the best log was on a hung disk](A4d-hung-best-log.md)
- [A4e: a machine that had left a slow log could not find its leader](A4e-leaver-knew-no-leader.md)
- [A4f: what waited at the barrier kept out every region's strong writes](A4f-barrier-filled-the-inbox.md)
- [A4g: a move beside a dead machine and a laggard stalled its log](A4g-slow-move.md)
- [A4h: a node with no replica never tried a leader that was unwell](A4h-unwell-leader-avoided.md)
- [A4i: a leaver kept a strong write that it could never publish](A4i-leaver-could-not-publish.md)
- [A4j: one hiccup of a leaver gave the lead back to the laggard](A4j-hiccup-of-a-leaver.md)
- [A4k: A slow leader stepped down during a short copy](A4k-leader-beside-a-short-copy.md)
- [A5: once a commit took 400 ms, every write with a `ONCE` id failed](A5-slow-commit.md)
- [A5a: a region whose disks were all slow refused strong reads](A5a-slow-own-disk.md)
- [A5b: slow disks passed the lead round, and kept another region from recovering](A5b-slow-disks-passed-the-lead-round.md)
- [A5c: the answer to a forwarded attempt that had been given up was thrown away](A5c-answer-of-an-attempt-given-up.md)
- [A5d: two slow disks beside a dead machine wasted seconds of each request](A5d-slow-pair.md)
- [A5e: a slow disk's follower turned entries away](A5e-slow-disk-turned-entries-away.md)
- [A6: A second restore stopped a shard](A6-second-restore.md)
- [A6a: Disks that are partly given up wait for an operator (open)](A6a-half-given-up.md)
- [A7: a recovery left healthy regions refusing](A7-refusals-after-a-recovery.md)
- [A7a: an unswept key was refused through a cut (partly open)](A7a-unswept-key.md)
- [A7b: After an operator's word, a stopped shard elsewhere refused every checkout](A7b-checkouts-after-a-word.md)
- [A8: a region that copied tables refused its own clients](A8-refusals-after-a-copy.md)
- [A8a: a shard refused during a replay, a merge, and after its leap was given up](A8a-replay-merge-and-leap.md)
- [A8b: a page of a copy was applied in one turn](A8b-a-page-in-one-turn.md)
- [A8b, again: the strong logs were handed to a region that was catching up](A8b-handed-home-too-soon.md)
- [A9: A bootstrap in a move counted the empty newcomer](A9-bootstrap-in-a-move.md)
- [A9a: a bootstrap that was begun for a move's newcomer stopped the shard for good](A9a-bootstrap-for-a-newcomer.md)
- [A9b: a bootstrap that is cut short in a move, beside an absent machine, stopped the next](A9b-promise-in-a-move.md)
- [A10: One unrelated dead machine blocked recovery while a region was away](A10-silent-outsider.md)
- [A11: A death beside a rebooting machine needed an operator](A11-death-beside-a-reboot.md)
- [A11a: A reboot beside a long-dead machine waits while the strong log is out of reach (open)](A11a-reboot-without-the-register.md)
- [A12: a stall of five seconds sent a copy back to its first page](A12-stalled-copy.md)
- [A13: two machines of a region that could not talk kept it from recovering](A13-cut-within-a-region.md)
- [A13a: a node refused strong requests, and its status gave no reason](A13a-minority-with-a-leader.md)
- [A13b: a write that woke a region went down a cut link](A13b-detour-while-resting.md)
- [A14: copies agree too late after a long cut at full load](A14-slow-convergence.md)
- [A15: reads that had found no room each waited their whole timeout in turn](A15-reads-that-waited-in-turn.md)
- [A16: a cut destroyed a session of the Go client that merged a token before each call](A16-tokens-piled-up.md)
- [A17: an eventual write that replaces waits for its token](A17-eventual-write-waits.md)
- [A18: strong requests on deleted keys stopped a shard's collection of tombstones](A18-strong-requests-undid-burials.md)
- [A19: a node closed a connection for the time that it had itself stopped reading](A19-blamed-for-back-pressure.md)
- [A20: a region that had lost all its machines could not be replaced by as many](A20-all-machines-replaced.md)
- [A21: one machine that held nothing blocked a region's recovery for good](A21-outsider-with-an-old-map.md)
- [A22: status advised a `trust-disks` that did not end the wait](A22-word-for-one-region.md)
- [A23: a move that waited in one region kept another from rebuilding a dead machine](A23-move-that-waits-abroad.md)
- [A24: a drain beside a dead machine took the sound ones out of the load balancer](A24-newcomer-not-ready.md)
- [A25: an operator's word did not end the wait for accounts](A25-word-after-the-founding.md)
- [A26: many hidden writes stopped every checkout of a healthy shard](A26-many-hidden-writes.md)
- [A27: sound disks were taken for outdated after many power cuts](A27-old-last-write.md)
- [A28: after a strike of a whole region, strong writes with ids waited for it](A28-struck-region-and-ids.md)
- [A48: while one region awaits its vetting, a strike of another ends no wait (partly open)](A48-two-regions-struck.md)
- [A29: hidden writes beyond the window stop strong writes with ids after a founding](A29-hidden-beyond-the-window.md)
- [A30: ordinary moves were suspected of using up the `struck-N` folders (not a bug)](A30-moves-and-struck-folders.md)
- [A31: `drain` waited for ever for a machine that had been taken back](A31-drain-after-add.md)
- [A32: of two commands that edited the users or the certificates at once, one was lost](A32-edits-at-once.md)
- [A33: the Go client was stranded once every node that it had learnt was gone](A33-client-never-asked-its-addresses-again.md)
- [A34: `status` called a region minutes behind at the first write after a rest](A34-lag-after-a-rest.md)
- [A35: `trust-disks` did not say that a word ends the wait for accounts](A35-stakes-without-the-accounts.md)
- [A40: The sixteenth `RESET` closed a connection, and a refused `HELLO` logged in](A40-reset-and-hello.md)
- [A41: In a cut, tokens from the far side held up a Go client's other sessions](A41-travellers-held-up-the-rest.md)
- [A42: while a region is away, a key with many deletions takes no new names (open)](A42-tombstones-while-a-region-is-away.md)
- [A43: a few strong deletions capped a shard's collection of tombstones](A43-strong-deletions-slowed-collection.md)
- [A44: two requests within the limits got `ERR`](A44-false-errors-at-the-limits.md)
- [A50: A region that had missed one machine's replacement refused the present map, and served nothing](A50-region-refused-the-present-map.md)
- [A51: One machine with an old map kept the empty machines of two regions from joining](A51-one-old-map-kept-empty-nodes-out.md)
- [A52: A power cut never ended if the region that had missed a replacement started first](A52-power-cut-after-a-missed-replacement.md)
- [A53: A machine that had missed one removal refused the present map in a cut](A53-one-missed-removal.md)
- [A54: Two old maps kept the empty machines of their regions from joining](A54-two-old-maps.md)
- [A56: a copy that is interrupted starts its ids again](A56-ids-copied-from-the-first.md)
- [A57: A struck region on a snapshot took a buried write for a lost one](A57-buried-taken-for-lost.md)
- [A64: a shard that was passed, and resumes in a cut, refuses clients who stayed (open)](A64-passed-and-then-cut.md)
- [A82: Machines that were only away are taken for lost disks (partly open)](A82-rejoining-a-lone-voter.md)
- [A65: A removed machine that booted again fought the one that had its name](A65-namesake.md)
- [A66: a restore did not end beside a move that waits](A66-restore-beside-a-waiting-move.md)
- [A69: After a minute, a client that waited for every reply was refused its writes with ids](A69-batches-in-lockstep.md)
- [A70: Machines that were away while all the others were replaced did not rejoin](A70-no-member-that-it-knows.md)
- [K27: A purge with no table to copy waits (open)](K27-no-table-to-copy.md)
- [K30: A copy starts again whenever another region recovers (open)](K30-copy-starts-again.md)
- [K44: A strong log that may have lost writes waits for every silent machine (open)](K44-silent-machines.md)
- [K48: Hidden strong writes held up requests, though none was lost](K48-hidden-but-not-lost.md)
- [K85: Two machines that were cut off in turn were lost at one moment](K85-cut-off-in-turn.md)
- [K88: After a release, new writes stayed hidden until a token needed them](K88-hidden-after-a-release.md)
- [K90: A move that began late stalled its log beside a lesser laggard](K90-late-move.md)
- [K87: A flapping node refused requests after its isolation had ended](K87-flapping-node-refuses.md)
- [K90a: Background work failed without a trace](K90a-silent-background-work.md)
- [P38: A node that starts after a strike does not learn of it (partly open)](P38-strike-missed-a-starting-node.md)
- [P38a: A strike outlives a return behind a cut](P38a-strike-outlives-a-return.md)
- [A71: A rolling restart took down the machine that held the other two together](A71-restart-of-a-relay.md)
- [A72: A region that is restored beside a shard that has stopped in another refuses on healthy shards too](A72-restored-beside-a-stopped-shard.md)
- [A68: a client that read its pipeline steadily was disconnected](A68-time-for-a-batch-of-replies.md)
- [T1: `fault hang` missed reused log files](T1-hang-misses-reused-files.md)
- [T2: `verify --scenario all` failed, and no document said so](T2-cut-restart.md)
- [T3: tests that could time out on a busy machine](T3-slow-tests.md)
- [T3a: a test of power loss could hang for ever](T3a-power-loss-test-hung.md)
- [T4: allowances that could hide a violation](T4-allowances.md)
- [T5: tests that the fixes eased, read again](T5-eased-tests.md)
- [T9: a script could ask only absent machines to change the map](T9-drain-asked-only-the-absent.md)
- [F14: A late step of a restore deleted live keys](F14-late-restore-step.md)
- [F14a: A cluster with reservations or expired keys passed for empty](F14a-not-empty.md)
- [F14b: An import over open reservations made stock](F14b-import-over-reservations.md)
- [F14c: `import --replace` overwrote a count that had open reservations](F14c-import-replaced-a-reserved-count.md)
- [F14d: A restore asked for a key to be deleted, and did not name it](F14d-unnamed-emptied-key.md)
- [F14e: A restore succeeded, and its keys had no deadlines](F14e-restore-dropped-deadlines.md)
- [F15: An import made a nearly full Redis evict keys](F15-import-evicted-its-source.md)
- [F15a: An import could ask for a stream that its source had no room to send](F15a-stream-larger-than-its-memory.md)
- [F16: Import and export succeeded with keys missing or old](F16-import-missed-keys.md)
- [F16a: An export could retry one key for ever](F16a-export-without-end.md)
- [F16b: A killed import could leave an empty string that its repeat would not replace](F16b-import-killed-amid-a-question.md)
- [F16c: One paused node held up an export at every shard](F16c-tools-beside-a-paused-node.md)
- [F16d: An export left out a hidden type in silence](F16d-export-dropped-a-hidden-type.md)
- [F16r: A repeated import kept keys that its source had deleted](F16r-import-kept-deleted-keys.md)
- [F17: An import misread deadlines](F17-import-misread-deadlines.md)
- [F17a: An import beside two slow wall clocks dropped live keys](F17a-import-beside-slow-clocks.md)
- [F45: An import missed a step of the cluster's clocks](F45-import-missed-a-step.md)
- [F23: `reload` missed a member, and reported success](F23-tools-went-by-the-file.md)
- [F27: An import showed a password](F27-import-showed-a-password.md)
- [F29: No backup or export could be taken after `release`](F29-no-backup-after-release.md)
- [F29r: A backup after `release` could restore a write without its cause](F29r-backup-without-a-cause.md)
- [F4b: Backups and exports followed wrong wall clocks, and lost live keys](F4b-backup-by-slow-clocks.md)
- [F9a: Tools did half their work across versions](F9a-tools-at-version-2.md)
- [F18: the TypeScript client deleted a key that nobody had named](F18-attempt-after-its-call.md)
- [F26: calls outlasted their timeout](F26-calls-outlasted-their-timeout.md)
- [F34: clients kept connections that a node had logged out](F34-logged-out-connections.md)
- [F34c: Writes behind a `NOAUTH` were reported as refused](F34c-writes-behind-a-logout.md)
- [K64: a Go client that had stood still dropped replies that had come](K64-paused-client-dropped-replies.md)
- [F19: middleware dropped tokens, so a user missed her own write](F19-middleware-dropped-tokens.md)
- [F19a: the check of a request's cookies could be slow, and renewed none](F19a-check-before-a-handler.md)
- [K59: what a handler did after the first byte of its body reached no cookie](K59-calls-after-the-body.md)
- [F24: cookies locked a user out for up to a week](F24-cookies-locked-users-out.md)
- [F24a: A middleware cleared the cookies of one with a longer prefix](F24a-one-prefix-within-another.md)
- [F25: the TypeScript middleware broke `writeHead`, and gave users each other's tokens](F25-write-head.md)
- [F25a: Go's middleware put back a header that an outer writer had removed](F25a-headers-put-back.md)
- [F21: the shop kept the stock of an order that was called off](F21-shop-kept-stock.md)
- [F35: the shop was slow to end interrupted orders, and missed one](F35-shop-sweep.md)
- [F4: keys, locks and reservations ended early](F4-lifetimes-ended-early.md)
- [F4r: A restart of all nodes on fast clocks ended lifetimes early](F4r-restart-on-fast-clocks.md)
- [F4s: A node on an empty disk made the time leap](F4s-empty-node-leaps-time.md)
- [F4t: Rebooted machines outvoted one that had measured the outage](F4t-uptime-outvoted.md)
- [F48: A region that restarted in a cut forgot a step of the clocks (partly open)](F48-unsure-after-a-step.md)
- [F49: Nodes were sure of an outage that their clocks had not counted](F49-sure-of-too-early-a-time.md)
- [F52: At version 3, dates miss a step of the clocks](F52-dates-at-the-third-version.md)
- [F12: a reservation gave its stock back after it had ended](F12-reservation-ended-twice.md)
- [F12 (K13): two machines served beside a lone voter](F12-forgotten-lone-voter.md)
- [K14: reservations that could not be released held up their shard](K14-stuck-reservations.md)
- [K19: what was left of attempts that outlast their ids](K19-late-attempts.md)
- [K22: a hidden suspension made a fresh read stale](K22-hidden-suspension.md)
- [K23: Data from 8e9f96d may keep a wrong count, or lose an `HDEL` (it does not)](K23-data-from-the-first-version.md)
- [K25: Writes were reported lost with one region cut off and a second emptied (not reproduced)](K25-cut-off-and-emptied.md)
- [F20, K53: stock libraries failed in silence, lost their level, or counted twice](F20-stock-libraries.md)
- [F20a: redis-py's cluster pipeline resent writes with the manual's settings](F20a-cluster-pipeline-resent.md)
- [F36: `MOVED` reversed two writes of one pipeline](F36-moved-reordered-a-pipeline.md)
- [F36r: `MOVED` reverses the writes of a pipeline that comes in late parts](F36r-pipeline-that-comes-late.md)
- [F37: after a change of login, a client said that a write had not taken effect](F37-repeat-under-a-new-login.md)
- [F38: what was read under a token from the header reached no cookie](F38-header-token-reached-no-cookie.md)
- [F39: redis-py can split one key's pipelined writes between two nodes (open)](F39-pipeline-split-between-nodes.md)
- [K57: a cluster client that names a level in every command stayed at a failed node](K57-levelled-cluster-clients.md)
- [K58: with TLS, a client had to be within 250 ms of its region](K58-limits-of-the-clients.md)
- [K83: costly calls on one key made a client refuse small calls on its shard](K83-costly-calls-shed-small-ones.md)
- [F10: The last copy of a write was deleted once a recovery had gone on without it](F10-surviving-copy-deleted.md)
- [K12: A `DEL` that a struck region brought back missed a field](K12-purge-with-a-rewind.md)
- [K76: The repeat of a lost strong write undid the `DEL` that followed it](K76-repeat-undid-a-deletion.md)
- [K79: `compare` omitted keys that had expired for lack of a given-up `PERSIST`](K79-compare-omitted-expired-keys.md)
- [K82: A node with a full disk exited at every start](K82-full-node-exited.md)
- [K18: Clones replace a region's hosts unasked](K18-clones-replace-a-region.md)
- [F10s: Some disks were still overwritten unsaved, and others set aside for nothing](F10s-disks-overwritten-unsaved.md)
- [F47: A rewind kept what it dropped on one disk](F47-rewind-kept-one-copy.md)
- [F10e: A redo made a deletion without the write that it rested on](F10e-redo-deleted-without-its-cause.md)
- [F10p: A redo brought back an `EXPIRE` over a later `PERSIST`](F10p-redo-undid-a-persist.md)
- [F10t: A redo wrote to keys that had become strong-only](F10t-redo-of-a-strong-only-key.md)
- [F10c: `compare` was certain that the cluster lacked writes which it had redone](F10c-compare-listed-redone-writes.md)
- [K79a: `compare` omitted keys that had expired only in the copy](K79a-compare-omitted-a-lost-expiry.md)
- [F46: `compare` took the cluster to have keys that had expired](F46-compare-showed-expired-keys.md)
- [F50: `compare` gave deadlines that `PEXPIREAT` read as past](F50-compare-gave-early-deadlines.md)
- [F51: `compare` took another cluster's folder](F51-compare-took-another-clusters-folder.md)
- [K11: One region kept a strong write that two purges had given up](K11-second-purge-forgot-the-first.md)
- [K15: Reservations stay in doubt after two regions lose their disks (open for busy keys)](K15-reservations-in-doubt.md)
- [K20: One claim of strays could pass for another](K20-one-claim-for-another.md)
- [K43: After a purge, strong writes with ids get a spare `UNKNOWN` (open)](K43-spare-unknown-after-a-purge.md)
- [K21: A log's newest segment goes back unnoticed (open if the whole disk does)](K21-newest-segment-goes-back.md)
- [K26: With no free block, the log store could not free its old segments](K26-no-free-block.md)
- [K28: One request on the widest key failed other writes (the stall is open)](K28-widest-key.md)
- [K28a: During a fold, scans and backups lacked long keys](K28a-long-keys-in-a-fold.md)
- [K29: A bad entry would stop every replica](K29-bad-entries.md)
- [F30: A small, busy queue got OVERLOADED in a healthy cluster](F30-busy-queue.md)
- [A5f: A late answer waited for a slow disk](A5f-late-answer-waited-for-a-disk.md)
- [F8r: A power cut that lost nothing made followers start again](F8r-power-cut-restarted-followers.md)
- [F34b: A reply of over 96 MiB could not be forwarded](F34b-reply-too-large-to-forward.md)
- [A200: A large collection could not be read whole with a small cache](A200-read-waited-for-its-own-debt.md)
- [B1: A token showed half of a transaction](B1-half-a-transaction.md)
- [B2: A transaction showed a price without its listing](B2-price-without-its-listing.md)
- [B3: One read of many sets stopped every node](B3-many-large-keys.md)
- [B4: A scan listed keys that had expired since it began](B4-scan-listed-expired-keys.md)
- [B5: A follower that changed region was refused](B5-follower-abroad-refused.md)
- [B60: A cold read of a deleted key gave a token without the deletion](B60-cold-miss-forgot-its-deletion.md)
- [S10: `MSETNX` behind a script answered 1 and wrote nothing, or half](S10-half-of-a-step.md)
- [S11: Deleted elements stopped a script half way](S11-stopped-by-tombstones.md)
- [S12: Refilling an expired set stopped all nine nodes](S12-refill-of-an-expired-key.md)
- [S13: `TTL` in a script stopped all nine nodes](S13-ttl-of-a-key-in-parts.md)
- [S101: `erase` left the names of deleted rows in Pebble's manifest](S101-members-in-the-manifest.md)
- [S102: a node stopped at its ninth repair, however long that had taken](S102-ninth-damaged-folder.md)
- [S103: one pipeline of small scripts stalled all three regions](S103-burst-of-scripts.md)
- [N19: the core read large collections from the disk itself](N19-core-read-large-keys.md)
- [S14: A stream of very small fields held up its reader's node](S14-stream-of-small-fields.md)
- [S15: A user with no rights could fill every disk](S15-no-rights-filled-disks.md)
- [S16: `erase` left a value that a script had quoted in an error or a status](S16-erase-kept-a-scripts-error.md)
- [S17: `top` printed a user's terminal codes](S17-top-printed-escape-codes.md)
- [S18: `MSET` answered `OK` under the id of an aborted transaction](S18-ok-under-an-aborted-id.md)
- [S19: A script could pass its error off as a refusal](S19-forged-refusal.md)
- [S20: Valid scripts answered unlike Redis](S20-lua-unlike-redis.md)
- [S21: Keys that expired in turn starved a script](S21-expiring-keys-starved-a-script.md)
- [S22: `SCRIPT LOAD` from many connections stalled a node](S22-script-load-stalled-a-node.md)
- [S23: A backlog of transactions was revealed in one entry](S23-backlog-of-bundles.md)
- [U1: One middleware cleared another's stranded token](U1-stranded-token-cleared.md)
- [U2: Some cookies were never set, or never came back](U2-cookies-that-never-came.md)
- [U3: A session's tokens, and a response's cookies, had no bound](U3-tokens-without-bound.md)
- [U4: The clients misreported what a script or a transaction had done](U4-script-outcomes-misread.md)
- [U5: With full disks, the clients shed the deletions that nodes would take](U5-deletions-shed-with-writes.md)
- [U6: A repeat of the manual's checkout emptied the buyer's new cart](U6-checkout-emptied-the-cart.md)
- [S24: A node closed a connection because it was itself slow to read a transaction](S24-queued-transaction-closed.md)
- [O1: An import in a cut overwrote acknowledged writes](O1-import-in-a-cut.md)
- [O2: An import from a replica did not check its primary](O2-replicas-primary-unchecked.md)
- [R1: Acknowledged writes stayed lost when their disks returned](R1-own-disks-return.md)
- [R2: A token that named a lost write was answered with the older value](R2-token-of-a-lost-write.md)
- [R2a: Other shards refuse the token of a write that a strike has given up](R2a-token-refused-after-a-strike.md)
- [R3: A struck machine that woke from a suspension answered a later token](R3-suspended-struck-machine.md)
- [N2: A strong write was lost though a new machine had it](N2-snapshots-forget-a-machine.md)
- [N11: Hosts that took over in a cut were forgotten, and later served old data](N11-hosts-replaced-in-a-cut.md)
- [R4: A power cut during a move set data aside](R4-move-set-data-aside.md)
- [G1: A small queue that had been used for long stalled its shard](G1-old-queue-stalled-its-shard.md)
- [G2: A purge could wait for ever beside merges, and the scrub missed a deleted file](G2-purge-waited-and-scrub-missed.md)
- [U7: ioredis committed a transaction without its `WATCH` (partly open)](U7-ioredis-lost-its-watch.md)
- [U8: redis-py runs a check-and-set twice if its reply is lost (open)](U8-redis-py-ran-a-transaction-twice.md)
- [U100: Two limits were not those of the manual](U100-limits-were-not-the-manuals.md)
- [U101: rate-limiter-flexible admits too many through node-redis (a limit)](U101-limiter-with-a-causal-count.md)
- [U102: `export` and `feed list` printed control codes](U102-tools-printed-control-codes.md)
- [U200: Scripts that ran one after another got the same `TIME`](U200-one-time-for-many-scripts.md)
- [U201: A series was charged for the steps that it did not run](U201-series-charged-for-unrun-steps.md)
- [U202: Ctrl-C left a node down if a rolling restart was logged with `tee`](U202-ctrl-c-through-tee.md)
- [U203: `remove` and `drain` never ended for a node whose disk was full](U203-copying-a-full-node.md)
- [U204: The manual's checkout can swallow a later addition (open)](U204-checkout-swallows-an-addition.md)
- [U205: A move beside a deaf follower held up the streams into its region](U205-move-slowed-the-streams.md)
- [O3: `reload` confirmed files that had not arrived](O3-reload-confirmed-old-files.md)
- [O4: A key was retired while a region still signed with it](O4-retire-in-a-cut.md)
- [O5: An interrupted `remove` never removed the machine](O5-interrupted-remove.md)
- [O6: `rolling-restart` could leave a node stopped](O6-restart-left-a-node-down.md)
- [O7: The manifest and the unit misled a node about its computer](O7-deployment-files.md)
- [O8: `erase` advised a `compare` that cannot work](O8-advice-on-damaged-folders.md)
- [O20: An import failed while one node of its region lagged by 2 s](O20-import-beside-a-slow-node.md)
- [G3: `erase` missed a reply that a strong request had copied, and the draft of a `struck-N` folder](G3-erase-missed-copies.md)
- [G4: A damaged state that was given up could take the rows of a broken-off download](G4-given-up-state-took-a-downloads-rows.md)
- [S5: A round of erasure began again at each restart, and waited for replies that held no value](S5-erasure-began-again.md)
- [S25: ZCOUNT in a script stopped every node](S25-removed-scores.md)
- [V40: a flood beside a delay of a second was shed too deeply](V40-flood-beside-a-delay.md)
- [R20: Some writes stay lost though their disks return (open)](R20-writes-that-stay-out.md)
- [R21: A lost `SET` returns over a later `SET` and `DEL` (open)](R21-lost-set-returns-over-a-del.md)
- [R100: `trust-disks` does not bring back writes after the clocks were off (open)](R100-word-brings-back-no-writes.md)
- [R101: A restart forgot the clock that came with `trust-disks`](R101-word-was-not-saved.md)
- [R200: Two regions became sure of a time that their witness contradicted](R200-sure-against-the-witness.md)
- [R201: A redo brings back a key that has expired (open)](R201-expired-key-returns.md)
- [R202: A redo is wrong about a count that was removed (open)](R202-removed-count-and-lost-increment.md)
- [R203: The simulator takes a write that a strong log keeps for destroyed (open)](R203-strong-log-keeps-a-destroyed-write.md)
- [X20: In a cut, a follower of a refilled stream could not get past its first entry](X20-follower-behind-hidden-entries.md)
- [A210: A backlog of cold keys stalls the regions that were not cut off (open)](A210-cold-backlog-stalls-healthy-regions.md)
- [A211: A leader on a slow link kept its leads, and stopped its region](A211-leader-on-a-thin-link.md)
- [A210: A backlog of cold keys stalls the regions that were not cut off](A210-cold-backlog-stalls-healthy-regions.md)
- [A211: A leader on a slow link keeps its leads, and stops its region (open)](A211-leader-on-a-thin-link.md)
- [A212: After a short cut, half-used links filled with repeats](A212-thin-links-fill-with-repeats.md)
- [N18: A leader that was short of processor time passed for healthy](N18-starved-leader.md)
- [N29: A region that was catching up could win a strong log](N29-strong-lead-won-in-a-heal.md)
- [A300: A leader whose way abroad alone is thin keeps its leads (open)](A300-leader-with-a-thin-way-abroad.md)
- [T11: The tests that changed with version 6](T11-changed-tests.md)
- [T12: The tests that changed with the work on speed](T12-changed-tests.md)
- [T13: The tests that changed with the last fixes of version 6](T13-changed-tests.md)
- [T100: The simulated operators struck too much, and so hid needless waits](T100-operators-struck-too-much.md)
- [T101: No check compared the rows that replicas store](T101-rows-were-not-compared.md)
- [T102: The simulator takes a write for destroyed though the strong log has it (open)](T102-destroyed-write-in-the-strong-log.md)
- [V41: One stopped shard got PARTIAL requests refused](V41-partial-beside-a-stopped-shard.md)
- [A400: A slow receiver lost its span for good](A400-spans-given-up-for-good.md)
- [A600: A follower that is slow to apply swamps its neighbours' disks](A600-slow-follower-fed-many-times.md)
- [A401: A heal by leaps over thin links did not end](A401-leaps-over-thin-links.md)
- [A402: Regions on links of one megabit do not catch up (open)](A402-links-of-one-megabit.md)
- [A403: One congested link got strong requests refused in all three regions](A403-one-thin-link.md)
- [A404: Bulk was slow to follow a link whose rate had changed](A404-link-that-changes.md)
- [A405: A leader whose disk read slowly kept its leads](A405-leader-with-slow-reads.md)
- [A406: While one machine was benched, its successor could not be replaced](A406-second-slow-leader.md)
- [T14: Eight mutants are no longer caught (open)](T14-mutants-that-survive.md)
- [A407: A stream that has lost its detour does not get it back (open)](A407-detour-does-not-return.md)
- [S104: The debt of scripts starves other clients' small ones (open)](S104-debt-starves-small-scripts.md)
