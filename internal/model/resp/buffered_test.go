package resp

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
)

type boundless struct{}

func (boundless) Reserve(int) bool { return true }
func (boundless) Release(int)      {}

// outcomes parses to the end.
func outcomes(source io.Reader) (all []string) {
	parser := NewParser(source, 5000, 5, boundless{})
	for {
		words, err := parser.Next()
		all = append(all, fmt.Sprintf("%q %v", words, err))
		if err != nil && !errors.Is(err, ErrTooLarge) {
			return all
		}
	}
}

func TestCommandsReadTheSameWholeAndAByteAtATime(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		var input []byte
		for range 12 {
			words := make([]string, random.IntN(7))
			for index := range words {
				words[index] = strings.Repeat("*1\r\n$1\r\nx\r\n", random.IntN(1+1<<random.IntN(1+int(seed%10))))
			}
			input = AppendCommand(input, words...)
		}
		input[random.IntN(len(input))] = "*$\r\n09-x"[random.IntN(8)]
		whole := outcomes(bytes.NewReader(input))
		trickled := outcomes(iotest.OneByteReader(bytes.NewReader(input)))
		if !slices.Equal(whole, trickled) {
			t.Fatalf("seed %d: whole, it gave\n%.60q, and trickled\n%.60q", seed, whole, trickled)
		}
	}
}
