package cluster

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/ops/admin"
	"github.com/quayside/tidemark/internal/ops/backup/archive"
	"github.com/quayside/tidemark/internal/ops/backup/service"
	"github.com/quayside/tidemark/internal/security/token"
	"github.com/quayside/tidemark/internal/shell/identity"
)

const year = 365 * 24 * time.Hour

var absurdStamps = map[string]hlc.Timestamp{
	"2^63-1": math.MaxInt64, "2^64-1": math.MaxUint64, "50 years ahead": hlc.At(time.Now().Add(50 * year)),
}

// stealSigner signs tokens as whoever had a copy of a node's disk could.
func (m *machines) stealSigner(name string) *token.Signer {
	stolen, err := identity.Load(m.folder(name), name)
	must(m.t, err)
	return token.NewSigner(stolen.ID, stolen.Map.TokenKeys)
}

// expectUnharmed fails unless every level works everywhere, and timestamps still follow real time.
func (m *machines) expectUnharmed() {
	m.t.Helper()
	for _, name := range machineNames {
		expect(m.t, m.clients[name], "STRONG - TIMEOUT 20000 SET stock 5", "OK")
		reply, err := admin.Call(m.t.Context(), m.clients[name], "XADD", "thread", "*", "by", name)
		must(m.t, err)
		var milliseconds int64
		fmt.Sscanf(reply.String(), "%d-", &milliseconds)
		if stamped := time.UnixMilli(milliseconds); time.Until(stamped).Abs() > time.Hour {
			m.t.Fatalf("%s stamps its writes %v", name, stamped)
		}
	}
	awaitStatus(m.t, "--config", m.config, healthy)
}

func TestAForgedTimestampInATokenHarmsNothing(t *testing.T) {
	t.Parallel()
	requests := []string{"CAUSAL GET k", "CAUSAL SCAN 0", "EVENTUAL SET k v", "CAUSAL SET k v", "STRONG INCR n"}
	for what, stamp := range absurdStamps {
		t.Run(what, func(t *testing.T) {
			m := foundMachines(t)
			signer := m.stealSigner("us-1")
			for _, past := range []command.Past{
				{Vector: hlc.Vector{stamp, 0, 0}},
				{Vector: hlc.Vector{0, stamp, stamp}, Complete: 0b111},
			} {
				forged := signer.Append(nil, past)
				for _, request := range requests {
					level, rest, _ := strings.Cut(request, " ")
					got := ask(t, m.clients["us-1"], fmt.Sprintf("%s %s TIMEOUT 50 %s", level, forged, rest))
					if !strings.HasPrefix(got, "BADTOKEN") && !strings.HasPrefix(got, "BEHIND") {
						t.Errorf("%s with the past %v gave %q", request, past, got)
					}
				}
			}
			m.expectUnharmed()
		})
	}
}

func TestAForgedTimestampInABackupHarmsNothing(t *testing.T) {
	t.Parallel()
	from := foundMachines(t)
	expect(t, from.clients["us-1"], "SET greeting hello", "OK")
	folder := from.folder("backup")
	succeeds(t, "backup", "--config", from.config, folder)
	manifest, err := archive.Verify(folder)
	must(t, err)
	to := foundMachines(t)
	for _, stamp := range absurdStamps {
		manifest.Cut[1] = stamp
		must(t, archive.Complete(folder, manifest))
		fails(t, "timestamp", "restore", "--check", folder)
		fails(t, "timestamp", "restore", "--config", to.config, folder)
	}
	// The nodes do not rely on the program's having checked.
	page := archive.Page{}.Append(archive.Item{Key: []byte("greeting"), Value: []byte("forged")})
	for verb, stamps := range map[service.Verb][]hlc.Timestamp{
		service.Import:  {hlc.Horizon + 1, hlc.Max, math.MaxInt64, math.MaxUint64},
		service.Settle:  slices.Collect(maps.Values(absurdStamps)),
		service.Trimmed: slices.Collect(maps.Values(absurdStamps)),
	} {
		for _, stamp := range stamps {
			forged := service.Message{Vector: hlc.Vector{stamp, 0, 0}, Data: page}
			_, err := admin.Call(t.Context(), to.clients["us-1"], "TIDEMARK", "BACKUP", string(verb), forged.Encode())
			if err == nil {
				t.Errorf("%s with the timestamp %d was carried out", verb, stamp)
			}
		}
	}
	expect(t, to.clients["eu-1"], "STRONG - EXISTS greeting", "0")
	to.expectUnharmed()

	// Clocks may really have been that wrong, and then the data must not be lost.
	manifest.Cut[1] = math.MaxInt64
	must(t, archive.Complete(folder, manifest))
	fails(t, "timestamp", "restore", "--check", "--allow-future", folder)
	manifest.Cut[1] = hlc.At(time.Now().Add(50 * year))
	must(t, archive.Complete(folder, manifest))
	to = foundMachines(t)
	succeeds(t, "restore", "--allow-future", "--config", to.config, folder)
	past := token.None
	for step := range 9 {
		level := []string{"STRONG", "CAUSAL", "EVENTUAL"}[step/3]
		reply, err := admin.CallWithin(t.Context(), patience, to.clients[machineNames[step%3]],
			level, past, "TIMEOUT", "20000", "SET", "greeting", "hi")
		must(t, err)
		past = reply.Elements[1].String()
	}
}
