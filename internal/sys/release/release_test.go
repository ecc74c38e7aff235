package release

import (
	"runtime/debug"
	"testing"
)

func TestEveryKindOfBuildKnowsItsSource(t *testing.T) {
	checkout := []debug.BuildSetting{{Key: "vcs.revision", Value: "abcdef0123456789"}, {Key: "vcs.modified", Value: "true"}}
	for _, example := range []struct {
		version  string
		settings []debug.BuildSetting
		want     Build
	}{
		{"(devel)", nil, Build{untagged, "unknown"}},
		{"v0.0.0-20270108130000-0123456789ab", nil, Build{untagged, "0123456789ab"}},
		{"v1.2.4-0.20270108130000-0123456789ab", nil, Build{untagged, "0123456789ab"}},
		{"v1.2.3", nil, Build{"1.2.3", "v1.2.3"}},
		{"v1.2.3+dirty", checkout, Build{"1.2.3", "abcdef012345 with changes"}},
	} {
		got := describe(&debug.BuildInfo{Main: debug.Module{Version: example.version}, Settings: example.settings})
		if got != example.want {
			t.Errorf("%s is described as %+v, want %+v", example.version, got, example.want)
		}
	}
}
