package admin

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/quayside/tidemark/internal/security/access"
	"github.com/quayside/tidemark/internal/security/certificate"
)

// Files has a digest of each thing that a node reloads, by the name under which an operator knows it.
type Files map[string]string

// FilesOf leaves out the users and the keys if they are nil.
func FilesOf(policy *access.Policy, keys *certificate.Keys) Files {
	digest := func(content any) string {
		encoded, _ := json.Marshal(content)
		return fmt.Sprintf("%x", sha256.Sum256(encoded))
	}
	files := Files{"strong_only": digest(slices.Compact(slices.Sorted(slices.Values(policy.StrongOnly))))}
	if policy.Users != nil {
		files["the users file"] = digest(policy.Users)
	}
	if keys != nil {
		maps.Copy(files, keys.Digests())
	}
	return files
}

// Reload has every member read its certificates, users and strong-only prefixes again, and returns what each has loaded.
// That is nil for one whose release cannot say.
func Reload(ctx context.Context, members []Member) ([]Files, error) {
	loaded := make([]Files, len(members))
	return loaded, withEach(members, func(index int) error {
		return reload(ctx, members[index].Address, &loaded[index])
	})
}

// reload gives a node whose certificate has expired the time to find the new one by itself.
func reload(ctx context.Context, address string, loaded *Files) error {
	const patience = 2 * time.Second
	for began := time.Now(); ; time.Sleep(policyPollInterval) {
		reply, err := Call(ctx, address, "TIDEMARK", "RELOAD", "DIGESTS")
		if err == nil {
			return json.Unmarshal(reply.Bytes, loaded)
		}
		if refusal, _ := errors.AsType[Refusal](err); strings.Contains(string(refusal), "TIDEMARK supports") {
			_, err = Call(ctx, address, "TIDEMARK", "RELOAD")
		}
		if !distrusted(err) {
			return err
		}
		if time.Since(began) > patience {
			return fmt.Errorf("%w; %s", err, distrustRemedy)
		}
	}
}

// CheckLoaded fails unless each member has loaded the operator's own files. Where the operator has none, they must agree with each other.
func CheckLoaded(members []Member, loaded, own []Files) error {
	var failures []error
	firstWith := map[string]int{}
	for index, member := range members {
		for _, name := range slices.Sorted(maps.Keys(loaded[index])) {
			if _, seen := firstWith[name]; !seen {
				firstWith[name] = index
			}
			wanted, whose := own[index][name], "yours"
			if first := firstWith[name]; wanted == "" {
				wanted, whose = loaded[first][name], members[first].Name+"'s"
			}
			if loaded[index][name] != wanted {
				failures = append(failures, fmt.Errorf("%s: %s differs from %s", member.Name, name, whose))
			}
		}
	}
	return errors.Join(failures...)
}
