package once

import (
	"bytes"
	"testing"
)

// Tidemark's own clients go by these words to keep a write in doubt, since the class is that of any faulty request.
func TestTheRefusalOfAnotherUsersCommandKeepsItsWords(t *testing.T) {
	if !bytes.HasPrefix(replyOtherUser, []byte("-ERR another user has already sent this command")) {
		t.Errorf("it is %q", replyOtherUser)
	}
}
