package evaluate

import (
	"testing"

	"github.com/quayside/tidemark/internal/model/command"
)

func TestEveryOperationHasTheMeaningThatItsRowPromises(t *testing.T) {
	for _, operation := range command.Operations() {
		isRead := !operation.Writes() && !operation.SpansShard() // package scan answers those
		found := (reads[operation].answer != nil) != (reads[operation].timed != nil)
		found = found != (operation == command.RedisStreamFollow) // Follow answers that
		if found != isRead {
			t.Errorf("operation %d reads one key: %v; its type's file has a read for it: %v", operation, isRead, found)
		}
		if found := writes[operation].apply != nil; found != operation.Writes() {
			t.Errorf("operation %d writes: %v; its type's file has a write for it: %v", operation, !found, found)
		}
	}
}
