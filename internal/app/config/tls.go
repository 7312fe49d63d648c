package config

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"
)

// Secured returns the settings for an API at listen. Off loopback they name the files that Certify writes.
func Secured(listen string) API {
	if host, _, _ := net.SplitHostPort(listen); IsLoopback(host) {
		return API{Listen: listen}
	}
	return API{Listen: listen, TLSCert: "tls.cert", TLSKey: "tls.key"}
}

// Certify writes a self-signed certificate, if the settings name one. It is good for loopback, for
// the hosts of this machine's API and peer addresses, and for hosts.
func (d Dir) Certify(c *Config, hosts []string) error {
	if c.API.TLSCert == "" {
		return nil
	}
	apiHost, _, _ := net.SplitHostPort(c.API.Listen)
	peerHost, _, _ := net.SplitHostPort(c.Peer.Listen)
	hosts = append([]string{"localhost", "127.0.0.1", "::1", apiHost, peerHost}, hosts...)
	slices.Sort(hosts)
	now := time.Now()
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "spliced API"}, NotBefore: now.AddDate(0, 0, -1), NotAfter: now.AddDate(10, 0, 0),
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	for _, host := range slices.Compact(hosts) {
		switch ip := net.ParseIP(host); {
		case host == "" || ip.IsUnspecified():
		case ip != nil:
			template.IPAddresses = append(template.IPAddresses, ip)
		default:
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	certDER, certErr := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	keyDER, keyErr := x509.MarshalPKCS8PrivateKey(key)
	if err := cmp.Or(certErr, keyErr); err != nil {
		return err
	}
	return errors.Join(
		writeFile(d.Path(c.API.TLSKey), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER})),
		writeFile(d.Path(c.API.TLSCert), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certDER})),
	)
}

// TLS reads the API's certificate and key. It returns nil if the settings name none.
func (d Dir) TLS(settings API) (*tls.Config, error) {
	if settings.TLSCert == "" {
		return nil, nil
	}
	pair, err := tls.LoadX509KeyPair(d.Path(settings.TLSCert), d.Path(settings.TLSKey))
	if err := cmp.Or(err, checkPrivate(d.Path(settings.TLSKey))); err != nil {
		return nil, fmt.Errorf("api.tls_cert and api.tls_key: %w", err)
	}
	return &tls.Config{Certificates: []tls.Certificate{pair}, NextProtos: []string{"h2", "http/1.1"}}, nil
}
