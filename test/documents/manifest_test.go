package documents

import (
	"os"
	"regexp"
	"testing"
)

func TestTheManifestTellsANodeItsShareAndItsComputer(t *testing.T) {
	manifest, err := os.ReadFile("../../deploy/kubernetes/region.yaml")
	if err != nil {
		t.Fatal(err)
	}
	requests := regexp.MustCompile(`requests: {cpu: ("\d+"), memory: (\w+)}`).FindStringSubmatch(string(manifest))
	for _, wanted := range []string{
		`limits: {memory: ` + requests[2] + `}`,
		`name: GOMAXPROCS\s+value: ` + requests[1],
		`(?s)name: NODE_NAME.*name: TIDEMARK_HOST_ID\s+value: us/\$\(NODE_NAME\)`,
	} {
		if !regexp.MustCompile(wanted).Match(manifest) {
			t.Errorf("the manifest lacks %s", wanted)
		}
	}
}
