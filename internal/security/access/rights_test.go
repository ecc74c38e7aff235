package access

import "testing"

func TestAScanMustStayWithinWhatMayBeRead(t *testing.T) {
	rights := Rights{Read: Prefixes{"cart:", "a*b"}}
	for pattern, allowed := range map[string]bool{
		"cart:*": true, "cart:7": true, "cart:[ab]*": true,
		"*": false, "": false, "cart*": false, "car?:*": false, "[ch]art:*": false, "a*b": false,
	} {
		if err := rights.CheckScan([]byte(pattern)); (err == nil) != allowed {
			t.Errorf("MATCH %q got %v", pattern, err)
		}
	}
}
