package lnurl

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"time"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/network/destination"
)

const (
	// maxAnswerBytes has room for the largest image that LUD-06 allows in the metadata.
	maxAnswerBytes = 256 << 10
	maxHeaderBytes = 32 << 10
	maxRedirects   = 3
	// timeout bounds a request with its wait for a turn, its redirects and its answer. A payment's two then fit in the API's default deadline.
	timeout = 15 * time.Second
)

// Client fetches from public HTTPS servers. It is safe for concurrent use, and keeps no connections.
type Client struct {
	http  http.Client
	turns turns
	shown shown
}

// NewClient returns a Client that may also reach the private hosts, each of which is HOST or HOST:PORT as a URL has it.
func NewClient(privateHosts []string) *Client {
	return &Client{shown: shown{terms: map[link]shownTerms{}}, http: http.Client{
		Transport: transport{privateHosts},
		CheckRedirect: func(_ *http.Request, via []*http.Request) error {
			if len(via) > maxRedirects {
				return errServer("redirects more than %d times", maxRedirects)
			}
			return nil
		},
	}}
}

// transport decides on each request by itself, so the rules also hold for redirects and callbacks.
// It uses no proxy, which would resolve names out of its sight.
type transport struct{ privateHosts []string }

func (t transport) RoundTrip(r *http.Request) (*http.Response, error) {
	var dialer net.Dialer
	ip, _ := netip.ParseAddr(r.URL.Hostname())
	switch listed := slices.Contains(t.privateHosts, strings.ToLower(r.URL.Host)); {
	case listed && (ip.IsLoopback() || r.URL.Hostname() == "localhost"):
		r = r.Clone(r.Context())
		r.URL.Scheme = "http" // No authority certifies a loopback address.
	case strings.HasSuffix(strings.TrimSuffix(strings.ToLower(r.URL.Hostname()), "."), ".onion"):
		return nil, &op.Error{Code: op.Unsupported, Field: field, Message: "leads to an onion service, and this node does not use Tor"}
	case r.URL.Scheme != "https":
		return nil, errNotPublic()
	case !listed:
		dialer.Control = refusePrivate
	}
	once := &http.Transport{
		// A Transport lets a dial and its handshake outlive the request, unless they are tied to it.
		DialContext: func(_ context.Context, network, address string) (net.Conn, error) {
			conn, err := dialer.DialContext(r.Context(), network, address)
			if err == nil {
				context.AfterFunc(r.Context(), func() { conn.Close() })
			}
			return conn, err
		},
		DisableKeepAlives: true, DisableCompression: true, MaxResponseHeaderBytes: maxHeaderBytes,
	}
	return once.RoundTrip(r)
}

// get returns the body of an answer that is no refusal.
func (c *Client) get(ctx context.Context, u *url.URL) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	release, ok := c.turns.take(ctx, u.Hostname())
	if !ok {
		return nil, op.Errorf(op.Busy, "this machine is waiting for the servers of too many other addresses")
	}
	defer release()
	request := &http.Request{Method: http.MethodGet, URL: u, Header: http.Header{"Accept": {"application/json"}}}
	response, err := c.http.Do(request.WithContext(ctx))
	if err != nil {
		return nil, explain(err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxAnswerBytes+1))
	status := response.StatusCode
	reason, refuses := refusalIn(body)
	switch passing := status == http.StatusTooManyRequests || status >= http.StatusInternalServerError; {
	case err != nil:
		return nil, explain(err)
	case len(body) > maxAnswerBytes:
		return nil, errServer("answers with more than %d KiB", maxAnswerBytes>>10)
	case passing && refuses:
		return nil, op.Errorf(op.Unavailable, "the address's server answers with HTTP status %d: %s", status, destination.Quote(reason))
	case passing:
		return nil, op.Errorf(op.Unavailable, "the address's server answers with HTTP status %d", status)
	case refuses:
		return nil, serversRefusal{errServer("refuses: %s", destination.Quote(reason))}
	case status != http.StatusOK:
		return nil, errServer("answers with HTTP status %d", status)
	}
	return body, nil
}

// explain quotes nothing of a network's error, which can name the resolver or another private address.
func explain(err error) error {
	if refusal, ok := errors.AsType[*op.Error](err); ok {
		return refusal
	}
	switch {
	case errors.As(err, new(*tls.CertificateVerificationError)):
		return errServer("has no valid TLS certificate")
	case errors.As(err, new(*net.DNSError)):
		return op.Errorf(op.Unavailable, "the address's domain cannot be found")
	}
	return op.Errorf(op.Unavailable, "the address's server cannot be reached, or has not answered within %v", timeout)
}
