# Listing what a set-aside copy holds and the cluster lacks

**The problem.** A [purge](bugs/L34-lost-write-out-of-order.md) gives up strong writes that were acknowledged, such as payments. They are in `struck-N`, but only as Pebble files, and the latest are only entries in a log.

| option | verdict |
| --- | --- |
| Log the keys during the purge | No bound, users' data in the log, and nothing for a copy that was set aside for another reason |
| Start a node on the copy, and read both as a client | It would write to the copy, and values alone cannot tell a lost write from one that was overwritten. A lost increment and its repeat even give equal counts |
| Compare with a backup | A backup has no stamps and no tombstones |
| **Replay the copy in memory, and ask the cluster for the same cells (chosen)** | It reuses a backup's frozen table, so it finds all that was acknowledged, and needs the admin right as a backup does. It is one more step, `LOOKUP` |

**What can be told.** A cluster that shows an earlier state, or fewer increments, never had the write. Nor did one that has nothing, unless it has collected tombstones as late as the write.
A later value looks the same whether or not the write came before it, so the streams decide:

- A weaker write arrived if the cluster's history of its stream includes it.
- A strong write arrived if the copy had it from another region, or had trimmed its publication, and the cluster's histories include all such records.

Otherwise the line is listed with `"certain": false`. A hold that was sold twice is such a line.

**Wrong guesses,** both found by the first runs on real processes.

- That a copy's two tables could be merged. A copy that a purge makes has the old regional table beside the new agreed state, so a lost increment and its repeat showed as a count of 2, which nobody ever had. They are now compared one by one.
- That every copy can be read. The state store is copied before the log store, and a log that took a snapshot in between no longer continued its checkpoint. A node now opens its copy before it keeps it, and tries up to four times.
  To hold the log store still meanwhile would be exact, but on a full disk it would stop the truncation that frees room.

**What it leaves out.** Other regions' writes that the copy had received and not yet shown, and values that the copy itself had overwritten. It includes a log's last entries, which may never have been committed.
