package recovery

import (
	"encoding/json"
	"slices"
	"testing"
)

// A removed machine answers a census in JSON, and it may run an earlier release.
func TestACopyKeepsTheNamesOfItsJSONFields(t *testing.T) {
	const sent = `{"InUse":true,"History":{"Foundings":[7,3],"Splices":[{"Term":9,"Founding":7}]}}`
	var received Copy
	if err := json.Unmarshal([]byte(sent), &received); err != nil {
		t.Fatal(err)
	}
	history := received.History
	if !received.InUse || !slices.Equal(history.UncleanTerms, []uint64{7, 3}) {
		t.Errorf("the copy is %+v", received)
	}
	if !slices.Equal(history.Splices, Splices{{Term: 9, UncleanTerm: 7}}) {
		t.Errorf("the splices are %+v", history.Splices)
	}
}
