package cli

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"os"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"google.golang.org/protobuf/proto"

	"harborlane.example/spliced/internal/app/api"
	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/contract/op"
)

// remote makes c a command that calls the node, and prints the answer as JSON or through show.
func remote[A proto.Message](a *app, c *cobra.Command,
	call func(ctx context.Context, node api.Client, args []string) (A, error), show func(*page, A),
) *cobra.Command {
	c.RunE = func(c *cobra.Command, args []string) error {
		if err := cmp.Or(a.checkTimeout(), checkText(c, args)); err != nil {
			return err
		}
		client, err := a.client()
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(c.Context(), a.timeout)
		defer cancel()
		if c.Flags().Lookup("key") != nil {
			if err := a.chooseKey(); err != nil {
				return err
			}
		}
		answer, err := call(ctx, client, args)
		if err != nil {
			return err
		}
		if a.json {
			err = writeJSON(a.stdout, answer)
		} else {
			p := newPage(a.stdout)
			show(p, answer)
			err = p.flush()
		}
		if wantedForItself(answer) {
			return err
		}
		a.noteUnwritten(err)
		return nil
	}
	return c
}

// noteUnwritten is for a receipt, whose loss fails no command: a script that took that for a failure would pay again.
func (a *app) noteUnwritten(err error) {
	if err != nil {
		fmt.Fprintf(a.stderr, "spliced: done, but the answer could not be written: %v%s\n", err, a.keyAdvice("To see it"))
	}
}

func (a *app) checkTimeout() error {
	if a.timeout <= 0 {
		return op.BadField("--timeout", "must be more than zero")
	}
	return nil
}

// timeoutIfGiven is for a stream that takes as long as the node is large. The node bounds each of its own reads.
func (a *app) timeoutIfGiven(c *cobra.Command) (context.Context, context.CancelFunc, error) {
	if err := a.checkTimeout(); err != nil || !c.Flags().Changed("timeout") {
		return c.Context(), func() {}, err
	}
	ctx, cancel := context.WithTimeout(c.Context(), a.timeout)
	return ctx, cancel, nil
}

// wantedForItself reports whether a command is no use without this answer. The others have had their effect by then.
func wantedForItself(answer proto.Message) bool {
	name := string(answer.ProtoReflect().Descriptor().Name())
	return slices.ContainsFunc([]string{"Get", "List", "Quote", "Decode", "NewAddress", "CreateInvoice", "CreateToken", "RotateToken", "CreateWebhook", "Hint", "Resolve", "Sign"}, func(prefix string) bool {
		return strings.HasPrefix(name, prefix)
	})
}

// checkText refuses what no request can hold. The client's failure to send it would look like a lost answer.
func checkText(c *cobra.Command, args []string) (err error) {
	if i := slices.IndexFunc(args, func(arg string) bool { return !utf8.ValidString(arg) }); i >= 0 {
		return op.Errorf(op.Invalid, "argument %d is not UTF-8", i+1)
	}
	c.Flags().Visit(func(f *pflag.Flag) {
		if f.Name != "dir" && !utf8.ValidString(f.Value.String()) {
			err = op.BadField("--"+f.Name, "is not UTF-8")
		}
	})
	return err
}

func (a *app) client() (api.Client, error) {
	dir, err := a.dir()
	if err != nil {
		return nil, err
	}
	// A caller on another host needs no settings, which hold the node's secrets.
	var settings config.API
	if a.url == "" || dir.HasConfig() {
		cfg, err := dir.Config()
		if err != nil {
			return nil, err
		}
		settings = cfg.API
	}
	token, err := dir.Token()
	if err != nil {
		return nil, err
	}
	target, err := apiURL(a.url, settings)
	if err != nil {
		return nil, err
	}
	expected := new(tls.Config)
	if a.apiCert != "" {
		expected.RootCAs, _, err = trusting("--api-cert", a.apiCert)
	} else if settings.TLSCert != "" {
		var name string
		expected.RootCAs, name, err = trusting("api.tls_cert", dir.Path(settings.TLSCert))
		if a.url == "" { // An authority does not certify the address at which a machine reaches itself.
			expected.ServerName = name
		}
	}
	if err != nil {
		return nil, err
	}
	return api.WithAttemptTokens(api.NewTLSClient(target, token, expected, a.keyFields(api.NewTLSClient(target, token, expected)))), nil
}

func apiURL(given string, settings config.API) (string, error) {
	if given != "" {
		u, err := url.Parse(given)
		if err != nil || u.Host == "" || (u.Scheme != "https" && u.Scheme != "http") {
			return "", op.BadField("--url", "must look like https://HOST:PORT")
		}
		if u.Scheme == "http" && !config.IsLoopback(u.Hostname()) {
			return "", op.BadField("--url", "must be https, or the token would cross the network in the clear")
		}
		return given, nil
	}
	if settings.TLSCert == "" {
		return "http://" + settings.Listen, nil
	}
	host, port, err := net.SplitHostPort(settings.Listen)
	if ip, _ := netip.ParseAddr(host); host == "" || ip.IsUnspecified() {
		host = "localhost"
	}
	return "https://" + net.JoinHostPort(host, port), err
}

// trusting returns the system's roots with the node's own certificate, which may be self-signed, and a name that it has.
func trusting(namedBy, certFile string) (roots *x509.CertPool, name string, err error) {
	if roots, err = x509.SystemCertPool(); err != nil {
		return nil, "", err
	}
	chain, err := os.ReadFile(certFile)
	if err != nil {
		return nil, "", fmt.Errorf("%s: %w", namedBy, err)
	}
	if !roots.AppendCertsFromPEM(chain) {
		return nil, "", fmt.Errorf("%s: %s holds no PEM certificate", namedBy, certFile)
	}
	return roots, certifiedName(chain), nil
}

// certifiedName returns a name of the first certificate, or "".
func certifiedName(chain []byte) string {
	for block, rest := pem.Decode(chain); block != nil; block, rest = pem.Decode(rest) {
		switch leaf, err := x509.ParseCertificate(block.Bytes); {
		case err != nil: // The file may have the key too.
		case len(leaf.DNSNames) > 0:
			return leaf.DNSNames[0]
		case len(leaf.IPAddresses) > 0:
			return leaf.IPAddresses[0].String()
		default:
			return ""
		}
	}
	return ""
}

// send makes a call, unless an amount in its request did not parse.
func send[R, A any](ctx context.Context, parsed amounts, call func(context.Context, *R) (*A, error), request *R) (*A, error) {
	if parsed.err != nil {
		return nil, parsed.err
	}
	return call(ctx, request)
}
