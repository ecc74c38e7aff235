package transport

import (
	"errors"
	"strings"

	"github.com/quayside/tidemark/internal/sys/hostid"
)

// Recovery takes a name that returns with the same host identity to be on the same computer, which a clone's is not.
// Nothing can show that at the time, since the earlier one is then silent. But clones show while they run side by side.
var errClone = errors.New("the two nodes " + hostid.Shared + ". " + strings.TrimSuffix(hostid.Remedy, "."))
