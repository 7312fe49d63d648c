package config

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"net"
	"slices"
	"time"
)

const selfSignedCert, selfSignedKey = "tls.cert", "tls.key"

// Secured returns the settings for an API at listen. Off loopback, or if TLS is wanted anyway, they name the files that Certify writes.
func Secured(listen string, wanted bool) API {
	if host, _, _ := net.SplitHostPort(listen); IsLoopback(host) && !wanted {
		return API{Listen: listen}
	}
	return API{Listen: listen, TLSCert: selfSignedCert, TLSKey: selfSignedKey}
}

// at returns the settings for the API of another machine of the node. A certificate of the operator's own keeps its paths.
func (a API) at(listen string) API {
	if a.Listen = listen; a.TLSCert == "" {
		secured := Secured(listen, false)
		a.TLSCert, a.TLSKey = secured.TLSCert, secured.TLSKey
	}
	return a
}

// TLSNames returns the DNS names in the API's certificate, such as that of a load balancer.
func (d Dir) TLSNames(settings API) ([]string, error) {
	c, err := d.Certificate(settings)
	if c == nil || err != nil {
		return nil, err
	}
	return c.current().Leaf.DNSNames, nil
}

// Certify writes a self-signed certificate, if the settings name its files. It is good for loopback, for
// the hosts of this machine's API and peer addresses, and for hosts.
func (d Dir) Certify(c *Config, hosts []string) error {
	if c.API.TLSCert != selfSignedCert || c.API.TLSKey != selfSignedKey {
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
