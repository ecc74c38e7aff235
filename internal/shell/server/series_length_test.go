package server

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/model/version"
)

func TestASeriesIsAboutAsLongAsTheLogWillRun(t *testing.T) {
	const writes = 30
	client, answer := queueBehindOne(t, version.Sixth, slices.Repeat([]string{"EVAL a 1 k"}, writes)...)
	for _, round := range []struct{ sent, run int }{{writes, 2}, {3, 1}, {2, 2}, {4, 4}, {8, 8}, {13, 13}} {
		answer(round.sent, replying(fmt.Sprintf("*%d\r\n%s:%d\r\n", round.sent+1, strings.Repeat(":7\r\n", round.sent), round.run)))
	}
	client.expect(slices.Repeat([]string{"7"}, writes)...)
}
