package importer

import (
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/http/httptest"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/quayside/tidemark/internal/model/resp"
)

// answerInfo knows no other command.
func answerInfo(connection net.Conn) {
	defer connection.Close()
	requests := resp.NewReader(connection)
	for request, err := requests.Read(); err == nil; request, err = requests.Read() {
		reply := []byte("-ERR unknown command\r\n")
		if request.Elements[0].String() == "info" {
			reply = resp.AppendBulkString(nil, "# Server\r\nrun_id:1\r\n")
		}
		connection.Write(reply)
	}
}

func TestAServerMayHaveACertificateForEitherHost(t *testing.T) {
	lender := httptest.NewTLSServer(nil) // its certificate is for 127.0.0.1 and example.com
	lender.Close()
	trusted := x509.NewCertPool()
	trusted.AddCert(lender.Certificate())
	listener, err := tls.Listen("tcp", "127.0.0.1:0", &tls.Config{Certificates: lender.TLS.Certificates})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go answerInfo(connection)
		}
	}()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	for _, c := range []struct {
		own, given string
		accepted   bool
	}{{"127.0.0.1", "another", true}, {"localhost", "example.com", true}, {"localhost", "another", false}} {
		settings := &tls.Config{RootCAs: trusted, ServerName: c.given}
		s, err := connect(t.Context(), redis.Options{Addr: net.JoinHostPort(c.own, port), TLSConfig: settings})
		if (err == nil) != c.accepted {
			t.Errorf("%+v gave %v", c, err)
		}
		if err == nil {
			s.client.Close()
		}
	}
}
