package main

import (
	"math/rand/v2"
	"strings"
	"testing"
)

// Whatever a password has, it is either taken whole, or the address is refused with a fixed text.
func TestNoPartOfAPasswordIsTakenForSomethingElse(t *testing.T) {
	const alphabet = "k3/?#@:=&+"
	random := rand.New(rand.NewPCG(1, 0))
	for range 20_000 {
		password := make([]byte, 1+random.IntN(6))
		for index := range password {
			password[index] = alphabet[random.IntN(len(alphabet))]
		}
		_, options, err := parseSource("redis://ann:" + string(password) + "@old-host:7/2")
		if err != errSourceAddress && (err != nil || options.Addr != "old-host:7" || options.Password != string(password)) {
			t.Fatalf("the password %q gave %v and %+v", password, err, options)
		}
	}
}

func TestAMistypedAddressIsNotShown(t *testing.T) {
	_, err := new(importFlags).openSource(newImportCommand(), "redis:/ann:secret@old-host")
	if err == nil || strings.Contains(err.Error(), "secret") {
		t.Errorf("it gave %v", err)
	}
}
