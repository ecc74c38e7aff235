package admin

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"syscall"
)

// RotateTokenKey has a new key sign tokens, while those of the old keys stay good. No node signs
// with it before every member that answers accepts it, so no client meets a node that cannot check it.
func (m *Mover) RotateTokenKey(ctx context.Context) error {
	added, err := m.change(ctx, "TOKEN-KEY", "ADD")
	if err != nil {
		return err
	}
	number, err := strconv.ParseUint(added, 10, 64)
	if err != nil {
		return fmt.Errorf("a node gave %q as the new key's number; use the same release of tidemark as the nodes", added)
	}
	if err := m.spread(ctx, func() bool { return m.layout.TokenKeys.Newest() >= number }); err != nil {
		return fmt.Errorf("the old key still signs, as the new one has not reached every node: %w", err)
	}
	if _, err := m.change(ctx, "TOKEN-KEY", "USE", added); err != nil {
		return err
	}
	if err := m.spread(ctx, func() bool { return m.layout.TokenKeys.Signing >= number }); err != nil {
		return fmt.Errorf("some nodes may still sign with the old key: %w", err)
	}
	fmt.Fprintf(m.Progress, "Key %d signs tokens. Those of older keys are good until `tidemark token-key retire`.\n",
		number)
	return nil
}

// RetireTokenKeys has the tokens of all keys before the one that signs refused.
// Unless it is forced, it does so only if no member can still be signing with one of them.
func (m *Mover) RetireTokenKeys(ctx context.Context, force bool) error {
	if err := m.refresh(ctx); err != nil {
		return err
	}
	signing := m.layout.TokenKeys.Signing
	// A rotation may have been interrupted, and left a node signing with a key that is about to go.
	if err := m.spread(ctx, func() bool { return true }); err != nil {
		return fmt.Errorf("nothing was retired: %w", err)
	}
	if unheard := mayBeServing(Survey(ctx, MembersOf(m.layout))); len(unheard) > 0 && !force {
		return fmt.Errorf("nothing was retired, since %s may be cut off and still signing with an old key, whose newest tokens would "+
			"then get BADTOKEN; wait for them, remove any that is dead, or give --force", strings.Join(unheard, ", "))
	}
	if _, err := m.change(ctx, "TOKEN-KEY", "RETIRE", strconv.FormatUint(signing, 10)); err != nil {
		return err
	}
	retired := func() bool {
		accepted := m.layout.TokenKeys.Accepted
		return len(accepted) > 0 && accepted[0].Number >= signing
	}
	if err := m.spread(ctx, retired); err != nil {
		return fmt.Errorf("some nodes may still accept the old keys: %w", err)
	}
	fmt.Fprintf(m.Progress, "Tokens of keys before %d are refused.\n", signing)
	return nil
}

// mayBeServing names the members that gave no report, but for those whose machines say that no node is running.
// A firewall can say the same, so that is not believed where several are silent, and make up half of their region.
func mayBeServing(answers []Answer) (names []string) {
	members, silent := map[string]int{}, map[string]int{}
	for _, answer := range answers {
		if members[answer.Region]++; answer.Report == nil {
			silent[answer.Region]++
		}
	}
	for _, answer := range answers {
		few := silent[answer.Region] == 1 || 2*silent[answer.Region] < members[answer.Region]
		stopped := few && strings.Contains(answer.Error, syscall.ECONNREFUSED.Error())
		if answer.Report == nil && !stopped {
			names = append(names, answer.Name)
		}
	}
	return names
}
