package shop

import (
	"slices"

	"github.com/quayside/tidemark/internal/harness/bench/report"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/resp"
)

// followThread writes a message, and then asks for all that the shopper's cursor has not had.
func (p *page) followThread() { p.addMessage((*page).followFromCursor) }

func (p *page) followFromCursor(value resp.Value) {
	p.checkNewID(value)
	p.send(request{level: command.Causal, row: report.Follow, then: (*page).followed}, "XFOLLOW", p.belongings().cursor)
}

func (p *page) followed(value resp.Value) {
	defer p.nextErrand()
	if len(value.Elements) != 2 {
		p.wrong(checkFollow, "got %.60v", value)
		return
	}
	own := p.belongings()
	earlier := len(own.followed)
	for _, entry := range value.Elements[1].Elements {
		id, _, intact := p.parseMessage(entry)
		if intact && slices.Contains(own.followed, id) {
			p.wrong(checkFollow, "%v came twice", id)
		}
		own.followed = append(own.followed, id)
	}
	if !slices.Contains(own.followed[earlier:], p.actor.newestMessage) {
		p.wrong(checkFollow, "%v, which was just written, did not come", p.actor.newestMessage)
	}
	own.followed = slices.Delete(own.followed, 0, max(len(own.followed)-window, 0))
	own.cursor = append(own.cursor[:0], value.Elements[0].Bytes...)
}
