package shop

import (
	"math"
	"math/bits"

	"github.com/quayside/tidemark/internal/harness/bench/report"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/resp"
)

const (
	mostWishes      = 16
	itemsPerRanking = 1000
	bestShown       = 10
)

var bestOfRanking = [][]byte{decimal(0), decimal(bestShown - 1), []byte("WITHSCORES")}

// changeWishes adds a member to the shopper's set, or removes one, and reads the set back.
func (p *page) changeWishes() {
	own := p.belongings()
	p.key = append(p.key[:0], own.wishesKey...)
	p.line = p.random.IntN(mostWishes)
	verb := "SADD"
	if own.wishes&(1<<p.line) != 0 {
		verb = "SREM"
	}
	p.send(request{
		level: command.Causal, write: true, row: report.SetWrite,
		then: (*page).changedWishes, otherwise: (*page).abandonBelongings,
	}, verb, decimal(p.line))
}

func (p *page) changedWishes(resp.Value) {
	p.belongings().wishes ^= 1 << p.line
	p.send(request{level: command.Causal, row: report.SetRead, then: (*page).sawWishes}, "SMEMBERS")
}

func (p *page) sawWishes(value resp.Value) {
	var found uint16
	for _, member := range value.Elements {
		if number, isNumber := parseCount(member); isNumber {
			found |= 1 << uint64(number)
		}
	}
	if want := p.belongings().wishes; found != want || len(value.Elements) != bits.OnesCount16(want) {
		p.wrong(checkSet, "got %.60v, and not the bits of %b", value, want)
	}
	p.nextErrand()
}

// likeItem raises an item in a sorted set that all shoppers share, and reads the top of it.
func (p *page) likeItem() {
	p.item = p.drawItem()
	p.about("ranking:"+p.shop.features.identity, p.item%(p.shop.options.Items/itemsPerRanking+1))
	p.shop.features.likes[p.item].Add(1)
	p.send(request{level: command.Causal, write: true, row: report.SortedSetWrite, then: (*page).likedItem},
		"ZINCRBY", decimal(1), decimal(p.item))
}

func (p *page) likedItem(value resp.Value) {
	p.score = p.checkScore(int64(p.item), value)
	p.send(request{level: command.Causal, row: report.SortedSetRead, then: (*page).sawRanking},
		"ZREVRANGE", bestOfRanking...)
}

// sawRanking relies on scores only rising. So the item is shown with its new score at least, or is pushed out.
func (p *page) sawRanking(value resp.Value) {
	lowest := int64(math.MaxInt64)
	var shown int64
	for pairs := value.Elements; len(pairs) >= 2; pairs = pairs[2:] {
		item, _ := parseCount(pairs[0])
		score := p.checkScore(item, pairs[1])
		if score > lowest {
			p.wrong(checkRanking, "the score %d comes after %d", score, lowest)
		}
		lowest = score
		if item == int64(p.item) {
			shown = score
		}
	}
	pushedOut := shown == 0 && len(value.Elements) == 2*bestShown && lowest >= p.score
	if shown < p.score && !pushedOut {
		p.wrong(checkRanking, "item %d has reached %d, but the best are %.100v", p.item, p.score, value)
	}
	p.nextErrand()
}

func (p *page) checkScore(item int64, value resp.Value) int64 {
	likes := p.shop.features.likes
	score, _ := parseCount(value)
	if item < 0 || item >= int64(len(likes)) || score < 1 || score > int64(likes[item].Load()) {
		p.wrong(checkRanking, "item %d cannot have the score %.60v", item, value)
	}
	return score
}
