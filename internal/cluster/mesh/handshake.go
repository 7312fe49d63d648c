package mesh

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"time"
)

// protocol is negotiated by TLS, and keeps out the releases from before rolling upgrades. It and the size
// of hello must never change again: later releases are told apart by their Formats.
const protocol = "spliced-mesh/4"

var (
	errStranger = errors.New("the other machine does not hold this cluster's secret")
	errRelease  = errors.New("the other machine runs another release; stop all machines, and start the same one on each")
)

// explain puts TLS's refusal of a protocol, for which it has no error value, in the operator's terms.
func explain(err error) error {
	if err != nil && strings.Contains(err.Error(), "application protocol") {
		return fmt.Errorf("%w (%w)", errRelease, err)
	}
	return err
}

// newTLS derives one key from the secret. Both ends of a link must prove that they hold it.
func newTLS(secret [32]byte) (*tls.Config, error) {
	seed, err := hkdf.Key(sha256.New, secret[:], nil, "spliced mesh key", ed25519.SeedSize)
	if err != nil {
		return nil, err
	}
	key := ed25519.NewKeyFromSeed(seed)
	public := key.Public().(ed25519.PublicKey)
	template := &x509.Certificate{NotAfter: time.Date(9999, 12, 31, 0, 0, 0, 0, time.UTC)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, public, key)
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		NextProtos:                  []string{protocol},
		Certificates:                []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}},
		ClientAuth:                  tls.RequireAnyClientCert,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		InsecureSkipVerify:          true, // There is no authority to ask: the key itself is checked below.
		VerifyConnection: func(s tls.ConnectionState) error {
			if len(s.PeerCertificates) == 0 || !public.Equal(s.PeerCertificates[0].PublicKey) {
				return errStranger
			}
			if s.NegotiatedProtocol != protocol { // TLS lets an end name none.
				return errRelease
			}
			return nil
		},
	}, nil
}

// hello opens a link, and catches machines whose lists of addresses differ. A machine that is not
// listed yet is heard, since it may be the only one that can tell this one of itself.
type hello struct {
	From, To, Machines uint16
	Purpose            Purpose
	Formats            Formats
	// Address is the addressTag of the one that the sender has for itself.
	Address uint64
	// Ticket is the sender's for the receiver, and Proof the last that it has had from the receiver.
	Ticket, Proof uint64
	// This is more than a jumbo frame, so that a path which drops large packets never counts as a link.
	_ [9_975]byte
}

// greet returns the Formats that it has told the other machine.
func (m *Mesh) greet(conn *tls.Conn, to int, p Purpose) (Formats, error) {
	h := hello{From: uint16(m.Self), To: uint16(to), Machines: uint16(len(m.Machines)), Purpose: p, Formats: *m.formats.Load(), Address: m.address.Load()}
	h.Ticket, h.Proof = m.link(to).ticket, m.link(to).proof.Load()
	return h.Formats, explain(binary.Write(conn, binary.BigEndian, h))
}

func (m *Mesh) greeted(conn *tls.Conn) (h hello, err error) {
	if err := binary.Read(conn, binary.BigEndian, &h); err != nil {
		return h, explain(err)
	}
	if int(h.To) != m.Self || int(h.Machines) != len(m.Machines) || h.From >= MaxMachines || h.From == h.To {
		return h, fmt.Errorf("machine %d took this for machine %d of %d, but it is machine %d of %d",
			h.From, h.To, h.Machines, m.Self, len(m.Machines))
	}
	return h, m.meet(h.Formats)
}
