package service

import (
	"errors"
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
)

// stepLife is how long a step with a ONCE id stays good. An id lasts longer, so a repeat that comes at any time
// meets either the id or the limit.
const stepLife = 10 * time.Minute

var errOverdue = errors.New("this step of a restore was held up for too long")

// now is by the hybrid clock, which also stamps the step.
func (s *Service) now() (now hlc.Timestamp, _ error) {
	if !s.inLane(s.core, func() { now = s.core.Clock.Now() }) {
		return 0, errStopping
	}
	return now, nil
}

// newLimit allows for restored timestamps that this node has yet to hear of.
func (s *Service) newLimit(written hlc.Vector) (hlc.Timestamp, error) {
	now, err := s.now()
	return max(now, written.Latest()).Add(stepLife), err
}

func (s *Service) checkLimit(request Message) error {
	if request.Until == 0 {
		return nil
	}
	now, err := s.now()
	if now > request.Until {
		return errOverdue
	}
	return err
}
