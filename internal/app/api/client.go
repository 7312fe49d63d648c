package api

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net/http"

	"connectrpc.com/connect"

	"harborlane.example/spliced/proto/spliced/v1/splicedv1connect"
)

// Client calls a node.
type Client = splicedv1connect.NodeServiceClient

// NewClient returns a client for the node at url. For https it trusts roots, or the system's if nil.
// It uses no proxy and follows no redirect, so the token goes only where it was sent.
func NewClient(url, token string, roots *x509.CertPool, options ...connect.ClientOption) Client {
	return NewTLSClient(url, token, &tls.Config{RootCAs: roots}, options...)
}

// NewTLSClient is NewClient for a caller that says more of the certificate to expect.
func NewTLSClient(url, token string, settings *tls.Config, options ...connect.ClientOption) Client {
	// Only a ping tells a machine that is frozen or out of reach from a stream that has nothing to say.
	pings := &http.HTTP2Config{SendPingTimeout: AnswerTimeout, PingTimeout: AnswerTimeout}
	return clientOver(&http.Transport{TLSClientConfig: settings.Clone(), HTTP2: pings}, url, token, options...)
}

func clientOver(transport *http.Transport, url, token string, options ...connect.ClientOption) Client {
	protocols := new(http.Protocols)
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	transport.Protocols = protocols
	client := &http.Client{
		Transport:     transport,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	sign := connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			request.Header().Set("Authorization", "Bearer "+token)
			return next(ctx, request)
		}
	})
	return splicedv1connect.NewNodeServiceClient(client, url, connect.WithInterceptors(streamSigner{sign, token}), connect.WithClientOptions(options...))
}
