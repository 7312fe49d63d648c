package lnurl

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"net/url"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/btcsuite/btcd/address/v2/bech32"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/invoice"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/network/destination"
)

const metadata = `[["future",{},1],["text/plain","tea"]]`

func encode(link string) string {
	text, _ := bech32.EncodeFromBase256("lnurl", []byte(link))
	return text
}

func termsJSON(callback string) string {
	return fmt.Sprintf(`{"tag":"payRequest","callback":%q,"minSendable":1000,"maxSendable":1e30,"metadata":%q}`, callback, metadata)
}

func invoiceJSON(t require.TestingT, amount ln.Msat, description string) string {
	ring := keys.NewRing(keys.Seed{1})
	text, err := (&invoice.Invoice{
		Network: "bcrt", Payee: ring.NodeID(), Amount: amount, Hash: ln.Hash{1}, Secret: [32]byte{1}, Created: time.Now(),
		DescriptionHash: new(sha256.Sum256([]byte(description))),
	}).Encode(ring.NodeKey())
	require.NoError(t, err)
	return fmt.Sprintf(`{"pr":%q,"routes":[]}`, text)
}

func requireFailure(t *testing.T, err error, code op.Code, text string) {
	t.Helper()
	var failure *op.Error
	require.ErrorAs(t, err, &failure, text)
	require.Contains(t, failure.Message, text)
	require.Equal(t, code, failure.Code, text)
}

var addresses = map[string]string{
	" Lightning:Alice+Tip@Shop.example\n":                                "https://shop.example/.well-known/lnurlp/alice+tip",
	"LIGHTNING:" + strings.ToUpper(encode("https://shop.example/P?q=1")): "https://shop.example/P?q=1",
	"lnurlp://shop.example/@P":                                           "https://shop.example/@P",
}

func TestParse(t *testing.T) {
	for text, want := range addresses {
		got, err := Parse(text)
		require.NoError(t, err, text)
		require.Equal(t, want, got.String())
	}
	for _, text := range []string{
		"", "@shop.example", "a@", "..@shop.example", "a/b@shop.example", "a@shop.example/x", "a@b@shop.example", "a@\u212aing.example",
		encode("file:///x"), encode("https://me:pw@shop.example"), encode("https://shop.example") + "q",
	} {
		_, err := Parse(text)
		requireFailure(t, err, op.Invalid, "")
	}
	for _, text := range []string{"lnurlw://shop.example", encode("https://shop.example?tag=login")} {
		_, err := Parse(text)
		requireFailure(t, err, op.Unsupported, "another kind")
	}
}

// This only classifies texts, and opens no socket.
func TestWhichAddressesArePublic(t *testing.T) {
	for _, ip := range strings.Fields(`0.0.0.0 0.1.2.3 10.0.0.1 100.100.0.1 127.0.0.2 169.254.1.1 172.31.0.1 192.168.0.1 224.0.0.1 255.255.255.255
		:: ::1 ::10.0.0.1 ::ffff:10.0.0.1 ::ffff:100.64.0.1 64:ff9b::10.0.0.1 64:ff9b:1::1 2001::1 2002:a00:1::1 fd00::1 fe80::1%eth0 fec0::1 ff02::1`) {
		require.Error(t, refusePrivate("tcp", netip.AddrPortFrom(netip.MustParseAddr(ip), 443).String(), nil), ip)
	}
	for _, ip := range []string{"11.0.0.1", "[2a00::1]", "[64:ff9b::11.0.0.1]"} {
		require.NoError(t, refusePrivate("tcp", ip+":443", nil))
		require.Error(t, refusePrivate("tcp", ip+":9835", nil))
	}
}

// serve returns the host of a new server, and a Client that may reach it.
func serve(t *testing.T, handler http.HandlerFunc) (string, *Client) {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	host := server.Listener.Addr().String()
	return host, NewClient([]string{host})
}

func TestNoWayLeadsToAPrivateServer(t *testing.T) {
	private := httptest.NewUnstartedServer(nil)
	private.Config.ConnState = func(net.Conn, http.ConnState) { t.Error("the private server was reached") }
	private.Start()
	defer private.Close()
	host, client := serve(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/redirect" {
			http.Redirect(w, r, r.URL.RawQuery, http.StatusFound)
		} else {
			fmt.Fprint(w, termsJSON(r.URL.RawQuery))
		}
	})
	secure := strings.Replace(private.URL, "http", "https", 1)
	for _, target := range []string{private.URL, secure, strings.Replace(secure, "127.0.0.1", "localhost", 1)} {
		for _, way := range []string{"", "https://" + host + "/redirect?", "https://" + host + "/callback?"} {
			address, err := Parse(encode(way + target))
			require.NoError(t, err)
			_, err = client.Invoice(t.Context(), address, 5000, "")
			requireFailure(t, err, op.Invalid, "public IP address")
		}
	}
}

func TestAServersAnswersAreChecked(t *testing.T) {
	answers := map[string]string{
		"good": invoiceJSON(t, 5000, metadata), "more": invoiceJSON(t, 5001, metadata), "open": invoiceJSON(t, 0, metadata),
		"other": invoiceJSON(t, 5000, "coffee"), "refusal": `{"status":"ERROR","reason":"closed\u001b"}`, "html": "<html>",
	}
	stalled, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	host, client := serve(t, func(w http.ResponseWriter, r *http.Request) {
		switch kind := r.URL.Query().Get("kind"); {
		case r.URL.Query().Get("amount") != "5000":
			fmt.Fprint(w, termsJSON("http://"+r.Host+r.RequestURI))
		case kind == "endless":
			for err := error(nil); err == nil; {
				_, err = io.WriteString(w, strings.Repeat(" ", 4096))
			}
		case kind == "stalled":
			w.(http.Flusher).Flush()
			giveUp()
			<-r.Context().Done()
		case kind == "circle":
			http.Redirect(w, r, r.RequestURI, http.StatusFound)
		case kind == "down":
			w.WriteHeader(http.StatusBadGateway)
		default:
			fmt.Fprint(w, answers[kind])
		}
	})
	fetch := func(ctx context.Context, kind string, amount ln.Msat) error {
		_, err := client.Invoice(ctx, &url.URL{Scheme: "https", Host: host, RawQuery: "kind=" + kind}, amount, "")
		return err
	}
	require.NoError(t, fetch(t.Context(), "good", 5000))
	requireFailure(t, fetch(t.Context(), "good", 999), op.Invalid, "from 1000")
	requireFailure(t, fetch(t.Context(), "down", 5000), op.Unavailable, "502")
	requireFailure(t, fetch(stalled, "stalled", 5000), op.Unavailable, "has not answered")
	for kind, why := range map[string]string{
		"more": "5001 msat", "open": " 0 msat", "other": "description hash", "refusal": `"closed\x1b"`, "html": "an invoice", "endless": "KiB", "circle": "redirects",
	} {
		requireFailure(t, fetch(t.Context(), kind, 5000), op.Rejected, why)
	}
}

func FuzzParse(f *testing.F) {
	for text := range addresses {
		f.Add(text)
		f.Add(addresses[text])
	}
	f.Fuzz(func(t *testing.T, text string) {
		for _, text := range []string{text, encode(text)} {
			if u, err := Parse(text); err == nil {
				require.True(t, destination.Classify(text).Kind == destination.LNURL && u.Hostname() != "" && u.User == nil && strings.HasPrefix(u.Scheme, "http"), u)
			}
		}
	})
}

func FuzzAnswers(f *testing.F) {
	f.Add([]byte(termsJSON("https://shop.example")))
	f.Add([]byte(invoiceJSON(f, 5000, metadata)))
	f.Add([]byte(`{"status":"ERROR","reason":"no"}`))
	asked := &Terms{metadataHash: sha256.Sum256([]byte(metadata))}
	f.Fuzz(func(t *testing.T, body []byte) {
		if reason, refuses := refusalIn(body); refuses {
			require.Less(t, len(destination.Quote(reason)), 2100)
		}
		if terms, err := parseTerms(body); err == nil {
			require.True(t, 0 < terms.Min && terms.Min <= terms.Max && terms.Max <= ln.MaxMoney.Msat() && utf8.ValidString(terms.Description))
		}
		if text, err := asked.parseInvoice(body, 5000); err == nil {
			inv, err := invoice.Decode(text)
			require.NoError(t, err)
			require.EqualValues(t, 5000, inv.Amount)
		}
	})
}
