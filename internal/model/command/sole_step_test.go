package command

import (
	"strings"
	"testing"
)

func TestALoneStepIsNeverTakenToHaveRunInAnAbortedTransaction(t *testing.T) {
	if got := (Response{Reply: []byte("*-1\r\n")}).OfSoleStep(); got.Error == nil || got.Error.Class != Invalid {
		t.Errorf("it got %+v", got)
	}
}

func TestAScriptCannotHideARefusalBehindAnUnusualSpace(t *testing.T) {
	for _, space := range []string{"\u00a0", "\u0085", "\u2003", "\u3000"} {
		if got := (Response{Reply: []byte("*1\r\n-" + space + "NOQUORUM again\r\n")}).OfSoleStep(); got.Error.Class == NoQuorum {
			t.Errorf("behind %q it got %v", space, got.Error)
		}
	}
}

func TestNoErrorOfAScriptThatHasRunSaysNOSCRIPT(t *testing.T) {
	for _, text := range []string{"NOSCRIPTS here", "ERR no such user: NOSCRIPT, NOSCRIPT"} {
		if got := (Response{Reply: []byte("*1\r\n-" + text + "\r\n")}).OfSoleStep(); strings.Contains(got.Error.Error(), "NOSCRIPT") {
			t.Errorf("it got %v", got.Error)
		}
	}
}
