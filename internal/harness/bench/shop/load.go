package shop

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/quayside/tidemark/internal/harness/bench/driver"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/resp"
)

const (
	tokensPerRequest = 16
	// stragglerTime lets a repeated load write's first attempt land before the run changes its key.
	stragglerTime = 5 * time.Second
	// markerPatience is how long Open waits for a load to show in a region.
	markerPatience = 30 * time.Second
)

// Progress counts the writes of a Load. Any goroutine may read it.
type Progress struct{ Done, Total atomic.Int64 }

// Load writes this generator's share of the data, evenly over the regions that it sends to, and then a marker that depends
// on all of that. The first generator's marker depends on the others' too. A seed that has been used on this cluster is refused.
func (s *Shop) Load(ctx context.Context, progress *Progress) error {
	if err := s.claimSeed(ctx); err != nil {
		return err
	}
	sweeps := s.loadSweeps(progress)
	if err := runSweeps(ctx, s.cluster, sweeps...); err != nil {
		return err
	}
	var tokens [][]byte
	for _, each := range sweeps {
		tokens = append(tokens, each.tokens...)
	}
	if slices.ContainsFunc(sweeps, func(each *sweep) bool { return each.inDoubt }) {
		time.Sleep(stragglerTime)
	}
	others, err := s.awaitOtherLoaders(ctx)
	if err != nil {
		return err
	}
	token, err := s.mergeTokens(ctx, append(tokens, others...))
	if err != nil {
		return err
	}
	_, _, err = s.askOnce(ctx, 0, driver.Guarantee{Level: command.Causal, Token: token}, "SET", ofLoader("loaded", s.options.Generator), s.marker())
	s.untouched = s.options.Generators == 1
	return err
}

// ofLoader names a generator's own copy of one of the shop's keys.
func ofLoader(kind string, generator int) string {
	if generator == 0 {
		return kind
	}
	return kind + strconv.Itoa(generator)
}

// awaitOtherLoaders gives the first generator tokens that include the others' shares. It has no limit, since they may be far slower.
func (s *Shop) awaitOtherLoaders(ctx context.Context) (tokens [][]byte, err error) {
	for other := 1; s.options.Generator == 0 && other < s.options.Generators; {
		marker, token, err := s.askOnce(ctx, 0, driver.Guarantee{Level: command.Causal}, "GET", ofLoader("loaded", other))
		switch {
		case err != nil:
			return nil, err
		case marker == nil:
			time.Sleep(retryGap)
		case !bytes.Equal(marker, s.marker()):
			return nil, fmt.Errorf("generator %d loaded with other options: %s", other, marker)
		default:
			tokens = append(tokens, token)
			other++
		}
	}
	return tokens, nil
}

func (s *Shop) claimSeed(ctx context.Context) error {
	guarantee := driver.Guarantee{Level: command.Strong, Once: strconv.AppendUint(nil, rand.Uint64(), 36)}
	claim, _, err := s.askOnce(ctx, 0, guarantee, "SET", ofLoader("claimed", s.options.Generator), s.marker(), ifAbsent)
	if err == nil && claim == nil {
		return fmt.Errorf("this cluster already has data of seed %d; pick another seed, or skip the load", s.options.Seed)
	}
	return err
}

func (s *Shop) marker() []byte {
	text, _ := json.Marshal(s.options.Shape)
	return text
}

// loader encodes the writes of one sweep.
type loader struct {
	*Shop
	random     *rand.Rand
	call       *driver.Call
	guarantee  driver.Guarantee
	name, text []byte
}

func (s *Shop) loadSweeps(progress *Progress) (sweeps []*sweep) {
	options, further := &s.options, s.furtherMessages()
	var regions []hlc.Region
	for region := range hlc.Region(hlc.Regions) {
		if options.Generators == 1 || options.Shares[region] > 0 {
			regions = append(regions, region)
		}
	}
	for part, each := range []struct {
		level command.Level
		count int
		write func(*loader, int)
	}{
		{command.Causal, options.Items, func(l *loader, item int) { l.value("listing", item, options.listingSize(l.random)) }},
		{command.Causal, options.Items, func(l *loader, item int) { l.value("price", item, options.Line) }},
		{command.Causal, options.Items + 1, func(l *loader, item int) { l.count("views", item, 0) }},
		{command.Strong, options.Items + 1, func(l *loader, item int) { l.count("stock", item, s.loadedStock(item)) }},
		{command.Causal, options.Users * min(options.CartLines, 1), (*loader).cart},
		{command.Causal, options.Users * options.ThreadEntries, func(l *loader, index int) { l.message(index % options.Users) }},
		{command.Causal, len(further), func(l *loader, index int) { l.message(further[index]) }},
	} {
		own := shareOf(each.count, options.Generator, options.Generators)
		progress.Total.Add(int64(own))
		for place, region := range regions {
			stream := uint64(options.Generator)<<24 | uint64(part*hlc.Regions+int(region))
			l := &loader{Shop: s, random: rand.New(rand.NewPCG(options.Seed, stream))}
			sweeps = append(sweeps, &sweep{
				region: region, level: each.level, count: shareOf(own, place, len(regions)),
				ask: func(index int, call *driver.Call, guarantee driver.Guarantee) {
					l.call, l.guarantee = call, guarantee
					each.write(l, (index*len(regions)+place)*options.Generators+options.Generator)
				},
				got: func(int, *driver.Reply) { progress.Done.Add(1) },
			})
		}
	}
	return sweeps
}

// shareOf counts the numbers below count that leave the remainder place when divided by among.
func shareOf(count, place, among int) int { return (count + among - 1 - place) / among }

func (l *loader) value(kind string, item int, size Size) {
	l.name = l.key(l.name, kind, item)
	l.text = stamp(l.text, l.name, nil, loadedVersion, size, l.random)
	l.call.Encode(l.guarantee, "SET", l.name, l.text)
}

func (l *loader) count(kind string, item int, count int64) {
	l.name, l.text = l.key(l.name, kind, item), strconv.AppendInt(l.text[:0], count, 10)
	l.call.Encode(l.guarantee, "SET", l.name, l.text)
}

func (l *loader) cart(user int) {
	l.name = l.key(l.name, "cart", user)
	var pairs [][]byte
	for line := range l.loadedLines(user) {
		field := strconv.AppendInt(nil, int64(line), 10)
		pairs = append(pairs, field, stamp(nil, l.name, field, loadedVersion, l.options.Line, l.random))
	}
	l.call.Encode(l.guarantee, "HSET", l.name, pairs...)
}

// message has no ONCE id: a repeat only makes a thread one entry longer.
func (l *loader) message(user int) {
	l.name = l.key(l.name, "thread", user)
	l.text = stamp(l.text, l.name, answersNone, loadedVersion, l.options.Message, l.random)
	l.call.Encode(l.guarantee, "XADD", l.name, nextID, answersField, answersNone, textField, l.text)
}

// mergeTokens has the cluster fold many tokens into one.
func (s *Shop) mergeTokens(ctx context.Context, tokens [][]byte) ([]byte, error) {
	for len(tokens) > 1 {
		groups := slices.Collect(slices.Chunk(tokens, tokensPerRequest))
		merged := make([][]byte, len(groups))
		err := runSweeps(ctx, s.cluster, &sweep{
			level: command.Causal, count: len(groups),
			ask: func(index int, call *driver.Call, guarantee driver.Guarantee) {
				guarantee.Token = bytes.Join(groups[index], []byte(","))
				call.Encode(guarantee, "GET", s.key(nil, "loaded", 0))
			},
			got: func(index int, reply *driver.Reply) { merged[index] = bytes.Clone(reply.Token) },
		})
		if err != nil {
			return nil, err
		}
		tokens = merged
	}
	return tokens[0], nil
}

// askOnce sends one request about a key of the shop's own. The answer is nil for a nil reply.
func (s *Shop) askOnce(ctx context.Context, region hlc.Region, guarantee driver.Guarantee, verb, kind string, arguments ...[]byte) (answer, token []byte, err error) {
	err = runSweeps(ctx, s.cluster, &sweep{
		region: region, count: 1,
		ask: func(_ int, call *driver.Call, _ driver.Guarantee) {
			call.Encode(guarantee, verb, s.key(nil, kind, 0), arguments...)
		},
		got: func(_ int, reply *driver.Reply) {
			if token = bytes.Clone(reply.Token); reply.Value.Kind != resp.Nil {
				answer = bytes.Clone(reply.Value.Bytes)
			}
		},
	})
	return answer, token, err
}

// Open waits until the loaded data shows in every region, and opens the books.
// Nobody may write to the data meanwhile.
func (s *Shop) Open(ctx context.Context) error {
	for region := range hlc.Region(hlc.Regions) {
		if err := s.awaitMarker(ctx, region); err != nil {
			return err
		}
		if err := s.includeEarlierRuns(ctx, region); err != nil {
			return err
		}
	}
	if !s.untouched && !s.options.SkipBooks {
		return s.readOpeningBalances(ctx)
	}
	for item := range s.stock {
		s.stock[item].opening = s.loadedStock(item)
	}
	return nil
}

// includeEarlierRuns moves a region's opening token up to the present, by a write there. A cart's first read is taken as its
// state. With the marker's token, a replica that lags could rightly give one from before an earlier run's last writes.
func (s *Shop) includeEarlierRuns(ctx context.Context, region hlc.Region) (err error) {
	if !s.untouched {
		guarantee := driver.Guarantee{Level: command.Causal, Token: s.opening[region]}
		_, s.opening[region], err = s.askOnce(ctx, region, guarantee, "SET", "opened", s.marker())
	}
	return err
}

// awaitMarker reads the marker, and so gets a token that includes all that it depends on.
func (s *Shop) awaitMarker(ctx context.Context, region hlc.Region) error {
	for deadline := time.Now().Add(markerPatience); time.Now().Before(deadline); time.Sleep(retryGap) {
		marker, token, err := s.askOnce(ctx, region, driver.Guarantee{Level: command.Causal}, "GET", "loaded")
		switch {
		case err != nil:
			return err
		case bytes.Equal(marker, s.marker()):
			s.opening[region] = token
			return nil
		case marker != nil:
			return fmt.Errorf("the data was loaded with other options; repeat them: %s", marker)
		}
	}
	return fmt.Errorf("no data of seed %d showed in %s within %v; was it loaded?", s.options.Seed, s.cluster.Regions[region], markerPatience)
}
