package cell

import "github.com/quayside/tidemark/internal/model/hlc"

// LiveStamps visits the stamps of the writes that have not been removed, shown or not. One may come several times.
func (c *Cell) LiveStamps(visit func(Origin, hlc.Timestamp)) { c.eachLive(visit) }

// AddAmong is Add for many cells at once. Outermost returns the first and the last of their LiveStamps of one
// origin, from one stamp through another.
//
// That is enough, since no write goes before an earlier one of its origin, unless the origin's standing addition lies between them.
func (e *Ends) AddAmong(outermost func(origin Origin, from, through hlc.Timestamp) (first, last hlc.Timestamp, found bool)) {
	var s standing
	s.load(&e.plain, hlc.Never)
	for origin := range Strong + 1 {
		shown, added := e.from[origin], s.additions[origin].stamp
		for _, stretch := range [][2]hlc.Timestamp{{shown, added}, {max(shown, added+1), hlc.Never}} {
			if first, last, found := outermost(origin, stretch[0], stretch[1]); found {
				e.note(s.end(origin, first))
				e.note(s.end(origin, last))
			}
		}
	}
}
