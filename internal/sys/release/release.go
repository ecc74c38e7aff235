// Package release says which release of Tidemark this program is.
package release

import (
	"fmt"
	"regexp"
	"runtime/debug"
	"strings"
	"sync"
)

// untagged is the name of a build that is not of a tagged version.
const untagged = "1.0.0-dev"

// Go gives a module that has no tag a version that ends in the time and the hash of its commit.
var pseudoVersion = regexp.MustCompile(`[-.]\d{14}-([0-9a-f]{12})$`)

// Build names a release, and the source that it was built from if the build recorded that.
type Build struct {
	Release string `json:"release,omitempty"`
	Commit  string `json:"commit,omitempty"`
}

// Current describes this program.
var Current = sync.OnceValue(func() Build {
	recorded, ok := debug.ReadBuildInfo()
	if !ok {
		recorded = new(debug.BuildInfo)
	}
	return describe(recorded)
})

// describe goes by the module's version too, since that is all that `go install` records.
func describe(recorded *debug.BuildInfo) Build {
	build := Build{Release: untagged, Commit: "unknown"}
	version, modified := strings.CutSuffix(recorded.Main.Version, "+dirty")
	if match := pseudoVersion.FindStringSubmatch(version); match != nil {
		build.Commit = match[1]
	} else if strings.HasPrefix(version, "v") {
		build = Build{Release: version[1:], Commit: version}
	}
	for _, setting := range recorded.Settings {
		if setting.Key == "vcs.revision" {
			build.Commit = fmt.Sprintf("%.12s", setting.Value)
		} else if setting.Key == "vcs.modified" {
			modified = setting.Value == "true"
		}
	}
	if modified {
		build.Commit += " with changes"
	}
	return build
}
