package cli

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"harborlane.example/spliced/internal/app/api"
	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/app/lnurlserver"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/sys/descriptors"
	"harborlane.example/spliced/internal/sys/webserver"
)

func (a *app) lnurlServerCommand() *cobra.Command {
	c := command("lnurl-server DOMAIN NAMES_DIR", "Serve a hub's wallets at NAME@DOMAIN; the file NAMES_DIR/NAME holds that wallet's node id")
	listen := c.Flags().String("listen", "127.0.0.1:9740", "the `address` at which to serve")
	least := c.Flags().String("min", "1sat", "the smallest `amount` that payers are shown")
	most := c.Flags().String("max", "2000000sat", "the largest `amount`")
	cert := c.Flags().String("tls-cert", "", "the `file` of DOMAIN's certificate; without one, serve HTTP behind a proxy")
	key := c.Flags().String("tls-key", "", "the `file` of its key")
	c.RunE = func(c *cobra.Command, args []string) error {
		var parse amounts
		log := slog.New(slog.NewTextHandler(a.stderr, nil))
		s := &lnurlserver.Server{Domain: strings.ToLower(args[0]), MinMsat: parse.msat("--min", *least), MaxMsat: parse.msat("--max", *most), Log: log}
		switch u, err := url.Parse("https://" + s.Domain); {
		case parse.err != nil:
			return parse.err
		case err != nil || u.Hostname() == "" || u.Host != s.Domain:
			return op.BadField("DOMAIN", "must look like example.com")
		case s.MinMsat < 1 || s.MaxMsat < s.MinMsat:
			return op.BadField("--min", "must be more than zero, and at most --max")
		case (*cert == "") != (*key == ""):
			return op.BadField("--tls-key", "must be given together with --tls-cert")
		}
		names, err := os.OpenRoot(args[1])
		if err != nil {
			return op.BadField("NAMES_DIR", "%v", err)
		}
		defer names.Close()
		s.Names = names.FS()
		if s.Hub, err = a.client(); err != nil {
			return err
		}
		var certificate *config.Certificate
		if *cert != "" {
			if certificate, err = config.PublicCertificate(*cert, *key); err != nil {
				return op.BadField("--tls-cert", "%v", err)
			}
			go certificate.Watch(c.Context(), log)
		}
		listener, err := net.Listen("tcp", *listen)
		if err != nil {
			return op.BadField("--listen", "%v", err)
		}
		defer listener.Close()
		log.Info("serving Lightning addresses", "domain", s.Domain, "address", listener.Addr())
		return servePayers(c.Context(), listener, s.Handler(), certificate)
	}
	return c
}

// servePayers returns when ctx ends.
func servePayers(ctx context.Context, listener net.Listener, handler http.Handler, certificate *config.Certificate) (err error) {
	server := webserver.New(handler, api.DefaultTimeout, descriptors.Ours().Peers/2) // A payer may need a second, to the hub.
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if certificate != nil {
		server.TLSConfig = certificate.TLS()
		err = server.ServeTLS(listener, "", "") // This offers only the server's own protocols.
	} else {
		err = server.Serve(listener)
	}
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}
