package certificate

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/cpu"

	"github.com/quayside/tidemark/internal/sys/stranger"
)

func TestACallerCannotMakeTLSHoldALargeMessage(t *testing.T) {
	folder := t.TempDir()
	if _, err := Make(folder, Order{Hosts: map[string][]string{"a": {"127.0.0.1"}}}); err != nil {
		t.Fatal(err)
	}
	keys, err := Load(folder, Node("a"))
	if err != nil {
		t.Fatal(err)
	}
	ring := NewKeyring(keys)
	bloated := keys.own
	bloated.Certificate = [][]byte{keys.own.Certificate[0], make([]byte, 250_000)}
	callWith := func(own tls.Certificate) func(net.Conn) {
		return func(socket net.Conn) {
			secured := tls.Client(socket, &tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{own}})
			secured.Write(make([]byte, 1<<20))
			secured.CloseWrite()
		}
	}
	// TLS 1.2 sends handshake messages in the clear, and reads one whole before it asks whether it was wanted.
	unaskedCertificate := func(socket net.Conn) {
		tls.Client(helloOnly{socket}, &tls.Config{InsecureSkipVerify: true, MaxVersion: tls.VersionTLS12}).Handshake()
		record := append([]byte{22, 3, 3, 0x40, 0, 11, 4, 0, 0}, make([]byte, 16<<10-4)...)
		for range 17 {
			socket.Write(record)
		}
	}
	for name, c := range map[string]struct {
		accept func(net.Listener) net.Listener
		call   func(net.Conn)
		want   error
	}{
		"a client":                      {ring.AcceptClients, callWith(keys.own), nil},
		"a peer":                        {ring.AcceptPeers, callWith(keys.own), nil},
		"a stranger at the client port": {ring.AcceptClients, unaskedCertificate, stranger.ErrAllowanceSpent},
		"a client, after its handshake": {ring.AcceptClients, sendLateCertificate, stranger.ErrAllowanceSpent},
		"a stranger at the peer port":   {ring.AcceptPeers, callWith(bloated), stranger.ErrAllowanceSpent},
	} {
		if strings.Contains(name, "after") && !cpu.X86.HasAES && !cpu.ARM64.HasAES {
			continue // TLS would choose another cipher than sendLateCertificate uses
		}
		plain, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer plain.Close()
		socket, err := net.Dial("tcp", plain.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer socket.Close()
		go c.call(socket)
		accepted, err := c.accept(plain).Accept()
		if err != nil {
			t.Fatal(err)
		}
		defer accepted.Close()
		accepted.SetDeadline(time.Now().Add(time.Minute))
		if _, err := io.Copy(io.Discard, accepted); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

// sendLateCertificate completes a handshake and then sends a 256 KiB Certificate message.
// No client offers that, so it encrypts the records itself, as RFC 8446 says in sections 5.2 and 7.
func sendLateCertificate(socket net.Conn) {
	var keyLog strings.Builder
	secured := tls.Client(socket, &tls.Config{InsecureSkipVerify: true, KeyLogWriter: &keyLog})
	secured.Handshake()
	_, logged, _ := strings.Cut(keyLog.String(), "CLIENT_TRAFFIC_SECRET_0 ")
	secret, _ := hex.DecodeString(strings.Fields(logged)[1])
	expand := func(label string, size int) []byte {
		info := append([]byte{0, byte(size), byte(len(label))}, label+"\x00"...)
		key, _ := hkdf.Expand(sha256.New, secret, string(info), size)
		return key
	}
	block, _ := aes.NewCipher(expand("tls13 key", 16))
	sealer, _ := cipher.NewGCM(block)
	const handshakeRecord = 22
	content := slices.Concat([]byte{11, 4, 0, 0}, make([]byte, 16<<10-4), []byte{handshakeRecord})
	header := binary.BigEndian.AppendUint16([]byte{23, 3, 3}, uint16(len(content)+sealer.Overhead()))
	for sequence := range byte(17) {
		nonce := expand("tls13 iv", sealer.NonceSize())
		nonce[len(nonce)-1] ^= sequence
		socket.Write(sealer.Seal(slices.Clone(header), nonce, content, header))
	}
}

// helloOnly ends a client's handshake after its first message.
type helloOnly struct{ net.Conn }

func (helloOnly) Read([]byte) (int, error) { return 0, io.EOF }
