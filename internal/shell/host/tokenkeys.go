package host

import (
	"context"
	"errors"
	"strconv"
	"strings"

	"github.com/quayside/tidemark/internal/model/placement"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/security/token"
	"github.com/quayside/tidemark/internal/shell/identity"
)

var errTokenKeyUsage = errors.New("TIDEMARK TOKEN-KEY is for the program `tidemark token-key`, of this release")

// tokenAlgorithm waits for the upgrade, since an earlier release accepts only HMAC.
func tokenAlgorithm(layout *topology.Map) token.Algorithm {
	if layout.Gate.Active >= version.Fifth {
		return token.AES
	}
	return token.HMAC
}

// addTokenKey answers TIDEMARK TOKEN-KEY ADD with the new key's number.
// The secret is made here, so no operator sees it.
func (h *host) addTokenKey(ctx context.Context) (string, error) {
	secret := identity.NewTokenSecret()
	var number uint64
	err := h.applyChange(ctx, func(layout *topology.Map) error {
		err := layout.TokenKeys.Add(secret)
		number = layout.TokenKeys.Newest()
		return err
	})
	h.Logger.Info("an operator asked for a new token key", "number", number, "error", err)
	return strconv.FormatUint(number, 10), err
}

// changeTokenKeys answers TIDEMARK TOKEN-KEY USE and RETIRE.
func (h *host) changeTokenKeys(ctx context.Context, verb, argument string) (string, error) {
	number, err := strconv.ParseUint(argument, 10, 64)
	if err != nil {
		return "", errTokenKeyUsage
	}
	var change placement.Change
	switch strings.ToUpper(verb) {
	case "USE":
		change = func(layout *topology.Map) error { return layout.TokenKeys.Use(number) }
	case "RETIRE":
		change = func(layout *topology.Map) error { return layout.TokenKeys.Retire(number) }
	default:
		return "", errTokenKeyUsage
	}
	err = h.applyChange(ctx, change)
	h.Logger.Info("an operator asked to change the token keys", "verb", verb, "number", number, "error", err)
	return "OK", err
}
