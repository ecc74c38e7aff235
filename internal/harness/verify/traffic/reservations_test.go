package traffic_test

import (
	"strconv"

	"github.com/quayside/tidemark/internal/harness/verify/history"
)

// reserve keeps each id as a field with its amount, which is negative once confirmed. Nothing lapses.
func reserve(fields map[string]string, words []string) history.Reply {
	id := words[2]
	count, _ := strconv.Atoi(fields[""])
	taken, _ := strconv.Atoi(fields[id])
	switch words[0] {
	case "CONFIRM":
		if taken > 0 {
			fields[id] = strconv.Itoa(-taken)
		}
		return flag(taken != 0)
	case "RELEASE":
		if taken > 0 {
			fields[""] = strconv.Itoa(count + taken)
			delete(fields, id)
		}
		return flag(taken > 0)
	}
	wanted, _ := strconv.Atoi(words[3])
	if taken == 0 && count >= wanted {
		taken = wanted
		count -= wanted
		fields[id] = words[3]
		fields[""] = strconv.Itoa(count)
	}
	return history.Reply{Kind: '*', Items: []history.Reply{integer(count), integer(max(taken, -taken))}}
}
