package wire_test

import (
	"bytes"
	"encoding/binary"
	"math"
	"testing"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
)

func FuzzOnlyWholeInputReadsBack(f *testing.F) {
	f.Add(uint64(0), int64(0), []byte{})
	f.Add(uint64(math.MaxUint64), int64(math.MinInt64), []byte("blob"))
	f.Add(uint64(128), int64(math.MaxInt64), make([]byte, 200))
	f.Fuzz(func(t *testing.T, unsigned uint64, signed int64, blob []byte) {
		vector := hlc.Vector{1, min(hlc.Timestamp(unsigned), hlc.Max), 3}
		var w wire.Writer
		w.Uint(unsigned)
		w.Int(signed)
		w.Blob(blob)
		w.Vector(vector)
		w.Bool(true)
		for size := range len(w.Bytes) + 1 {
			r := wire.NewReader(w.Bytes[:size])
			matches := [...]bool{r.Uint() == unsigned, r.Int() == signed, bytes.Equal(r.Blob(), blob), r.Vector() == vector, r.Bool()}
			whole := size == len(w.Bytes)
			if whole != (r.Err() == nil) || whole != (matches == [...]bool{true, true, true, true, true}) || r.More() {
				t.Fatalf("from %d of %d bytes: %v, %v", size, len(w.Bytes), matches, r.Err())
			}
		}
	})
}

func TestImpossibleValuesAreMalformed(t *testing.T) {
	var w wire.Writer
	w.Uint(math.MaxUint64)
	if r := wire.NewReader(w.Bytes); r.Count() != 0 || r.Err() == nil {
		t.Error("a count beyond the input was believed")
	}
	if r := wire.NewReader([]byte{hlc.Regions, 1}); r.Region() != 0 || r.Byte() != 0 || r.Err() == nil {
		t.Error("reading went on after a fourth region")
	}
}

func TestAppendingToABlobSparesTheInput(t *testing.T) {
	r := wire.NewReader([]byte{1, 'a', 'b'})
	if _ = append(r.Blob(), 'x'); r.Byte() != 'b' {
		t.Error("the next byte was overwritten")
	}
}

func TestNumbersOfEveryWidthReadBack(t *testing.T) {
	for shift := range 64 {
		for _, pattern := range []uint64{math.MaxUint64, 1 << 63, 0xa5c3_96f0_1e78_d24b} {
			var w wire.Writer
			w.Uint(pattern >> shift)
			if want := binary.AppendUvarint(nil, pattern>>shift); !bytes.Equal(w.Bytes, want) {
				t.Errorf("%x is written as %x, and not %x", pattern>>shift, w.Bytes, want)
			}
			w.Fixed(math.MaxUint64)
			r := wire.NewReader(w.Bytes)
			if got := r.Uint(); got != pattern>>shift || r.Remaining() != 8 {
				t.Errorf("%x read as %x, leaving %d bytes", pattern>>shift, got, r.Remaining())
			}
		}
	}
}

func TestATimestampBeyondTheLastIsMalformed(t *testing.T) {
	for _, stamp := range []hlc.Timestamp{hlc.Max, hlc.Max + 1, math.MaxInt64, math.MaxUint64} {
		var long, short wire.Writer
		long.Stamp(stamp)
		short.Uint(uint64(stamp))
		fromLong, fromShort := wire.NewReader(long.Bytes), wire.NewReader(short.Bytes)
		got := max(fromLong.Stamp(), fromShort.ShortStamp())
		sound := stamp <= hlc.Max
		if got > hlc.Max || (fromLong.Err() == nil) != sound || (fromShort.Err() == nil) != sound {
			t.Errorf("%d was read as %d, with the errors %v and %v", stamp, got, fromLong.Err(), fromShort.Err())
		}
	}
}
