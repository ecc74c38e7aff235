package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
)

func TestManyUsersGetNoMoreOfARationThanOne(t *testing.T) {
	const users, cost, ticks, allowance = 40, 50 * time.Millisecond, 10_000, time.Millisecond
	var rations Rations
	total := time.Duration(0)
	for tick := range ticks {
		for user := range users {
			user = (user + tick/10) % users
			if own := rations.of(&command.Request{User: fmt.Sprint(user)}, cost); own.affords() {
				own.spend(cost)
				total += cost
			}
		}
		if most := time.Duration(tick)*allowance + mostOwed + cost; total > most {
			t.Fatalf("after %d ticks the users have had %v, and were due %v", tick, total, most)
		}
		rations.Repay(allowance, 0)
	}
	if total < ticks*allowance {
		t.Errorf("the users have had only %v", total)
	}
	for range ticks {
		rations.Repay(allowance, 0)
	}
	if open := len(rations[2].accounts); open > 0 {
		t.Errorf("%d accounts outlast their debts", open)
	}
}
