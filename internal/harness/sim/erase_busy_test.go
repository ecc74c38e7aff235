package sim

import (
	"testing"
	"time"
)

func TestAKeyThatIsPolledWithRemovalsHoldsUpNoErasure(t *testing.T) {
	for name, script := range map[string][]string{
		"an expired set":          {"SADD k secret", "PEXPIRE k 100", "SREM k absent"},
		"an expired hash":         {"HSET k f secret", "PEXPIRE k 100", "HDEL k absent"},
		"an empty key with a TTL": {"ZADD k 1 secret", "EXPIRE k 3600", "ZREM k secret", "ZREMRANGEBYSCORE k 0 5"},
	} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 1, erasingLimits, func(s scene) {
				writer, last := s.visit(ap), len(script)-1
				for _, line := range script[:last] {
					writer.writes(line)
				}
				s.Sleep(200 * time.Millisecond)
				machine := pick(s.Random, s.Machines...)
				obstacle := eraseAt(machine).await(s, 4*time.Minute, func() { writer.writes(script[last]) })
				s.expect(obstacle == "", "%v still waits for %s", machine, obstacle)
				row := rowWith(machine, "secret")
				s.expect(row == nil, "%v has the value in the row %q", machine, row)
			})
		})
	}
}
