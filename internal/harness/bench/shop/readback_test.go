package shop

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/quayside/tidemark/internal/model/resp"
)

func TestACartIsReadBackWithEitherOutcomeOfAWriteInDoubt(t *testing.T) {
	key, random := []byte("cart"), rand.New(rand.NewPCG(1, 1))
	written := cart{lines: []uint64{5, 6, absent}, doubtful: []lineWrite{{0, 7}, {1, absent}}}
	for versions, right := range map[[3]uint64]bool{
		{5, 6, absent}:      true,
		{7, absent, absent}: true,
		{4, 6, absent}:      false,
		{absent, 6, absent}: false,
		{5, 7, absent}:      false,
		{5, 6, 3}:           false,
	} {
		var reply resp.Value
		for line, version := range versions {
			if version == absent {
				continue
			}
			field := []byte(strconv.Itoa(line))
			value := stamp(nil, key, field, version, Size{32, 32}, random)
			reply.Elements = append(reply.Elements, resp.Value{Bytes: field}, resp.Value{Bytes: value})
		}
		if fault := expectCart(key, &written).fault(reply); (fault == "") != right {
			t.Errorf("versions %v: the fault is %q", versions, fault)
		}
	}
}
