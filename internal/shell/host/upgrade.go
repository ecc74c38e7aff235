package host

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/quayside/tidemark/internal/ops/admin"
)

// upgrade answers TIDEMARK UPGRADE.
func (h *host) upgrade(ctx context.Context, argument string) (string, error) {
	var step admin.UpgradeStep
	if err := json.Unmarshal([]byte(argument), &step); err != nil {
		return "", fmt.Errorf("TIDEMARK UPGRADE is for the program `tidemark upgrade`: %w", err)
	}
	err := h.applyChange(ctx, step.Apply)
	h.Logger.Info("an operator asked for an upgrade", "version", step.To, "activate", step.Activate, "error", err)
	return "OK", err
}
