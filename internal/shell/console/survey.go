package console

import (
	"context"
	"sync"
	"time"

	"github.com/quayside/tidemark/internal/model/status"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/ops/admin"
	"github.com/quayside/tidemark/internal/ops/top"
)

// surveyTimeout keeps a node that hangs from freezing the page.
const surveyTimeout = 1500 * time.Millisecond

// survey is what the nodes said at one time.
type survey struct {
	at      time.Time
	answers []admin.Answer
	samples []top.Answer
	sizes   map[string]admin.Sizes // at the nodes that send or fetch a snapshot
	layout  *topology.Map          // nil until some node has given it
	moves   moves                  // by that map
}

func takeSurvey(ctx context.Context, members []admin.Member, keyless bool) survey {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	s := survey{at: time.Now()}
	var asking sync.WaitGroup
	if !keyless {
		asking.Go(func() { s.samples = top.Survey(ctx, members) })
	}
	s.answers = admin.Survey(ctx, members)
	asking.Wait()
	return s
}

// followUp asks for a later map, and for the sizes of snapshots, if the answers tell of any. It asks only nodes that
// have just answered, and the page does without what they fail to give.
func (s *survey) followUp(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	copying := s.copying()
	sizes := make([]admin.Sizes, len(s.answers))
	var asking sync.WaitGroup
	for index, answer := range s.answers {
		if copying[answer.Name] && answer.Report != nil && !answer.Report.DiskHung() {
			asking.Go(func() { sizes[index], _ = admin.SizesAt(ctx, answer.Address) })
		}
	}
	s.refreshMap(ctx)
	asking.Wait()
	s.sizes = map[string]admin.Sizes{}
	for index, answer := range s.answers {
		s.sizes[answer.Name] = sizes[index]
	}
}

// copying returns the nodes that send or fetch a snapshot.
func (s *survey) copying() map[string]bool {
	names := map[string]bool{}
	for answer, replica := range admin.Replicas(s.answers) {
		for _, group := range []status.Group{replica.Regional, replica.Strong} {
			if group.SnapshotFrom != "" {
				names[answer.Name] = true
				names[group.SnapshotFrom] = true
			}
		}
	}
	return names
}

func (s *survey) refreshMap(ctx context.Context) {
	var latest admin.Answer
	for _, answer := range s.answers {
		usable := answer.Report != nil && !answer.Report.Removed
		if usable && (latest.Report == nil || answer.Report.MapVersion > latest.Report.MapVersion) {
			latest = answer
		}
	}
	if latest.Report == nil || (s.layout != nil && s.layout.Version == latest.Report.MapVersion) {
		return
	}
	layout, err := admin.MapAt(ctx, latest.Address)
	if err == nil {
		s.layout = layout
		s.moves = foreseeMoves(layout)
	}
}
