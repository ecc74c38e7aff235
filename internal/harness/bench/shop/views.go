package shop

import (
	"strconv"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/resp"
)

func (p *page) readViews() {
	p.item = p.drawItem()
	p.about("views", p.item)
	p.send(request{level: command.Eventual, then: (*page).sawViews}, "GET")
}

func (p *page) sawViews(value resp.Value) {
	if count, isCount := parseCount(value); isCount {
		p.checkViews(count)
	} else if value.Kind != resp.Nil || p.ordered() {
		p.wrong(checkValue, "got %.60v", value)
	}
	p.nextErrand()
}

func (p *page) countView()    { p.addView(p.drawItem()) }
func (p *page) countHotView() { p.addView(p.shop.hotItem()) }

func (p *page) addView(item int) {
	p.item = item
	p.about("views", item)
	p.shop.views[item].possible.Add(1)
	p.send(request{level: command.Eventual, write: true, then: (*page).addedView, otherwise: (*page).viewFailed}, "INCR")
}

func (p *page) addedView(value resp.Value) {
	p.shop.views[p.item].certain.Add(1)
	p.checkViews(value.Integer)
	p.nextErrand()
}

func (p *page) viewFailed(inDoubt bool) { p.shop.views[p.item].failed(inDoubt) }

// checkViews has only an upper bound, since a copy may lag. The audit is exact.
func (p *page) checkViews(count int64) {
	views := &p.shop.views[p.item]
	if most := views.opening + int64(views.possible.Load()); count < 0 || count > most && p.shop.alone() {
		p.wrong(checkViews, "got %d of at most %d", count, most)
	}
}

func parseCount(value resp.Value) (count int64, isCount bool) {
	count, err := strconv.ParseInt(string(value.Bytes), 10, 64)
	return count, err == nil
}
