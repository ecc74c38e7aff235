package resp

import (
	"bytes"
	"testing"
)

func FuzzAPackedReplyComesBackAsItWas(f *testing.F) {
	for _, word := range []string{"", "a", "\r\n", "$3\r\n", "\xff\xff\xff", string(make([]byte, 300))} {
		f.Add([]byte(word))
	}
	f.Fuzz(func(t *testing.T, word []byte) {
		Unpack(word)
		reply := AppendBulk(AppendInteger(AppendNil(AppendBulk(AppendArray(nil, 5), word)), -7), nil)
		reply = AppendSimple(reply, string(word))
		if back, ok := Unpack(Pack(reply)); !ok || !bytes.Equal(back, reply) {
			t.Errorf("%q came back as %q", reply, back)
		}
	})
}
