package electrum

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"net/url"
	"strconv"
	"strings"
	"time"
)

// Server says how to reach an Electrum server.
type Server struct {
	// Addr is HOST:PORT.
	Addr string
	TLS  bool
	// Fingerprint, if set, is the SHA-256 of the only certificate that is accepted. Otherwise the system's authorities decide.
	Fingerprint []byte
	// Independent says that whoever runs the phone's hub has no control over it.
	Independent bool
}

// ParseServer reads ssl://HOST:PORT, which #FINGERPRINT may follow, or tcp://HOST:PORT.
func ParseServer(text string) (Server, error) {
	u, err := url.Parse(text)
	if err != nil || u.Scheme != "ssl" && u.Scheme != "tcp" || u.Hostname() == "" || u.User != nil || u.Path+u.RawQuery != "" {
		return Server{}, errors.New("must look like ssl://HOST:PORT or tcp://HOST:PORT")
	}
	if port, err := strconv.ParseUint(u.Port(), 10, 16); err != nil || port == 0 {
		return Server{}, errors.New("must have a port from 1 to 65535")
	}
	s := Server{Addr: strings.ToLower(u.Host), TLS: u.Scheme == "ssl"}
	if u.Fragment != "" {
		s.Fingerprint, err = hex.DecodeString(strings.ReplaceAll(u.Fragment, ":", ""))
		if err != nil || len(s.Fingerprint) != sha256.Size || !s.TLS {
			return Server{}, errors.New("may have a # only with ssl://, before the certificate's SHA-256 fingerprint in hex")
		}
	}
	return s, nil
}

// Host is Addr without its port.
func (s Server) Host() string {
	host, _, _ := net.SplitHostPort(s.Addr)
	return host
}

// dialTCP turns TCP's keep-alives off. Go's default for them would cost more than all else that an idle phone sends.
func dialTCP(ctx context.Context, addr string) (net.Conn, error) {
	return (&net.Dialer{KeepAlive: -1}).DialContext(ctx, "tcp", addr)
}

// secure wraps a new connection, whose first write makes the handshake.
func (s Server) secure(socket net.Conn) net.Conn {
	if !s.TLS {
		return socket
	}
	return tls.Client(socket, &tls.Config{ServerName: s.Host(), InsecureSkipVerify: true, VerifyConnection: func(state tls.ConnectionState) error {
		return s.verify(state.PeerCertificates, nil)
	}})
}

// verify replaces the usual check, which would keep a phone whose clock is slow from every server. It differs only in taking
// a certificate that has yet to begin. Nil roots are the system's.
func (s Server) verify(certificates []*x509.Certificate, roots *x509.CertPool) error {
	leaf := certificates[0]
	if s.Fingerprint != nil {
		if sum := sha256.Sum256(leaf.Raw); !bytes.Equal(sum[:], s.Fingerprint) {
			return fmt.Errorf("its certificate has another fingerprint, %x", sum)
		}
		return nil
	}
	options := x509.VerifyOptions{Roots: roots, Intermediates: x509.NewCertPool()}
	if time.Now().Before(leaf.NotBefore) {
		options.CurrentTime = leaf.NotBefore
	}
	for _, c := range certificates[1:] {
		options.Intermediates.AddCert(c)
	}
	_, err := leaf.Verify(options)
	return errors.Join(err, leaf.VerifyHostname(s.Host()))
}
