package driver

import (
	"bytes"
	"testing"

	"github.com/quayside/tidemark/internal/model/resp"
)

// Whatever both decoders accept they must read alike, and no prefix of a reply may pass for one.
func FuzzScannerAgreesWithReader(f *testing.F) {
	for _, seed := range []string{
		"*2\r\n*2\r\n*2\r\n$3\r\n1-0\r\n*2\r\n$1\r\nf\r\n$2\r\n\r\n\r\n*0\r\n$1\r\nt\r\n",
		"*2\r\n$-1\r\n:-7\r\n", "-BEHIND wait\r\n", "+OK\r\n", "*99999999999\r\n", "\n",
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		value, rest, err := new(scanner).scan(input)
		want, readerErr := resp.NewReader(bytes.NewReader(input)).Read()
		if err != nil || readerErr != nil {
			return
		}
		if value.String() != want.String() {
			t.Errorf("scanned %v, read %v", value, want)
		}
		for length := range len(input) - len(rest) {
			if _, _, err := new(scanner).scan(input[:length]); err != errIncomplete {
				t.Errorf("the first %d bytes gave %v", length, err)
			}
		}
	})
}
