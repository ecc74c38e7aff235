// Package reservation owns the rows behind RESERVE, CONFIRM and RELEASE: one for each key and id.
//
// These are the rules, with the file of the core that keeps each.
//
//  1. Rows live only in the agreed state, beside the keys. A row and its key's count change in one command of the
//     strong log, so stock is taken once, and is then either kept or given back, once (evaluate/reservation.go).
//     No row is published. Checkpoints, snapshots and moves carry the rows with the rest of that state.
//
//  2. No other command touches a row. A key that is deleted, expires, or is dropped from the agreed state leaves its
//     rows behind. A release then finds no count, and adds nothing.
//
//  3. Only the log decides that a row is due, and every command first lapses a due row that it names. A region's
//     leader names due rows in an ordinary strong write (replica/reservations.go). So a release brings the region's
//     weaker writes, waits for lost ones, is refused from a struck region, and is published, as a client's would be.
//     It may come from several regions, late or twice.
//
//  4. Deadlines go by the time that leaders measure between their entries, on monotonic clocks. Nobody measures
//     the time between two leaders, so there the cluster's time counts, once a leader is sure of it (peers/time.go).
//     The day for which a confirmed id is kept leaves those times out, so no clock can shorten it.
//
//  5. A log that has lost entries gets a count's writes back from the regions, but not the changes to its rows. A row
//     that it takes to be held may have been confirmed or released. So every change to a row also writes the count, a
//     confirmation by adding zero. It also leaves a Note in the key, if there is room. When an offer brings back lost
//     writes, their notes are replayed if they account for all (agreed/reservations_notes.go). Otherwise the key's rows
//     from before the loss are put in doubt: they give nothing back, and their commands get UNKNOWN. No strong write
//     overtakes a lost one (invariant 23). If none comes back, as after a purge, count and rows went back together.
//
//  6. A backup has a key's rows as they were when its count was what the backup holds (agreed/reservations_tap.go).
//     It makes no offer, so it looks for lost writes in that count itself.
//
// From version.Fifth the book also has the sum of each key's held rows, for RESERVED (totals.go).
//
// Memory holds only the rows that the last two checkpoints' entries named, and a start reads none.
package reservation
