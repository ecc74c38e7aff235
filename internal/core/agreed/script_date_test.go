package agreed

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/version"
)

const dateScript = "local now = redis.call('TIME') return now[1] * 1e6 + now[2]"

func dateIn(t *testing.T, reply string) int64 {
	date, err := strconv.ParseInt(strings.TrimSpace(reply[strings.LastIndex(reply, ":")+1:]), 10, 64)
	if err != nil {
		t.Fatalf("a script gave %q", reply)
	}
	return date
}

// dateAfter runs a script in an entry whose reading is so much later than the last one's.
func (l *timedLog) dateAfter(step time.Duration, keys ...string) int64 {
	l.now = l.now.Add(step - entryGap)
	return dateIn(l.t, l.send(append([]string{"EVAL", dateScript, strconv.Itoa(len(keys))}, keys...)...))
}

func TestEachScriptGetsALaterTimeThanTheLast(t *testing.T) {
	l := newTimedLog(t)
	var dates []int64
	replies, _ := l.sendSeries(slices.Repeat([][]string{{"EVAL", dateScript, "1", "k"}}, 5))
	for _, reply := range replies {
		dates = append(dates, dateIn(t, reply))
	}
	dates = append(dates, l.dateAfter(0, "k"), l.dateAfter(-time.Millisecond, "other"))
	dates = append(dates, l.reopen(l.save(), 1<<20).dateAfter(0, "k"))
	for index, date := range dates {
		if date != dates[0]+int64(index) {
			t.Fatalf("the times are %d", dates)
		}
	}
	if first, second := l.dateAfter(0), l.dateAfter(0); first >= second {
		t.Errorf("scripts with no key got %d, and then %d", first, second)
	}
}

func TestAScriptsTimeFollowsAClockThatIsPutBack(t *testing.T) {
	l := newTimedLog(t)
	if ahead, corrected := l.dateAfter(time.Hour, "k"), l.dateAfter(-time.Hour, "k"); ahead-corrected != time.Hour.Microseconds() {
		t.Errorf("the time went from %d to %d", ahead, corrected)
	}
}

func TestScriptsOfTheFifthVersionReplayWithTheirEntrysTime(t *testing.T) {
	l := newTimedLog(t)
	l.UseVersion(version.Fifth)
	if first, second := l.dateAfter(0, "k"), l.dateAfter(0, "k"); first != second {
		t.Errorf("one reading gave %d, and then %d", first, second)
	}
}
