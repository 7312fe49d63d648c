package lnurlserver_test

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/fstest"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/lnurlserver"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

var alice = "02" + strings.Repeat("ab", 32)

type hub struct {
	asked []*pb.RequestInvoiceRequest
	err   error
}

func (h *hub) RequestInvoice(_ context.Context, r *pb.RequestInvoiceRequest) (*pb.RequestInvoiceResponse, error) {
	h.asked = append(h.asked, r)
	return &pb.RequestInvoiceResponse{Invoice: "lnbc1"}, h.err
}

func get(t *testing.T, h *hub, path string) (code int, body map[string]any) {
	s := &lnurlserver.Server{
		Hub: h, Domain: "example.com", MinMsat: 1000, MaxMsat: 9000, Log: slog.New(slog.DiscardHandler),
		Names: fstest.MapFS{"alice": {Data: []byte(alice + "\n")}, ".hidden": {Data: []byte(alice)}, "sub/bob": {Data: []byte(alice)}, "empty": {}},
	}
	w := httptest.NewRecorder()
	s.Handler().ServeHTTP(w, httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil))
	require.NoError(t, json.Unmarshal(w.Body.Bytes(), &body))
	return w.Code, body
}

func TestTheInvoiceIsAskedForWithTheHashOfTheMetadata(t *testing.T) {
	h := new(hub)
	_, terms := get(t, h, "/.well-known/lnurlp/Alice")
	require.Empty(t, h.asked, "a look at an address wakes nobody")
	require.Contains(t, terms["metadata"], `["text/identifier","alice@example.com"]`)

	_, answer := get(t, h, terms["callback"].(string)+"?amount=5000")
	require.Equal(t, "lnbc1", answer["pr"])
	require.Equal(t, alice, h.asked[0].NodeId)
	require.EqualValues(t, 5000, h.asked[0].AmountMsat)
	require.Equal(t, fmt.Sprintf("%x", sha256.Sum256([]byte(terms["metadata"].(string)))), h.asked[0].DescriptionHash)
}

func TestABadRequestNeverReachesTheHub(t *testing.T) {
	for path, want := range map[string]int{
		"nobody/invoice?amount=5000": 404, ".hidden": 404, "sub%2Fbob": 404, "..%2Falice": 404, strings.Repeat("a", 65): 404, "empty/invoice?amount=5000": 502,
		"alice/invoice": 400, "alice/invoice?amount=999": 400, "alice/invoice?amount=9001": 400, "alice/invoice?amount=1e3": 400,
	} {
		h := new(hub)
		code, body := get(t, h, "/.well-known/lnurlp/"+path)
		require.Equal(t, want, code, path)
		require.Equal(t, "ERROR", body["status"])
		require.Empty(t, h.asked)
	}
}

func TestAPayerIsToldNothingOfTheHubsErrors(t *testing.T) {
	code, body := get(t, &hub{err: errors.New("dial 10.0.0.1")}, "/.well-known/lnurlp/alice/invoice?amount=5000")
	require.Equal(t, http.StatusBadGateway, code)
	require.NotContains(t, body["reason"], "10.0.0.1")
}

func TestNeitherOneAddressNorOneClientUsesUpTheToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, names := new(hub), fstest.MapFS{}
		for n := range 1000 {
			names[fmt.Sprint(n)] = &fstest.MapFile{Data: fmt.Appendf(nil, "02%064x", n)}
		}
		routes := (&lnurlserver.Server{Hub: h, MinMsat: 1, MaxMsat: 1, Names: names}).Handler()
		ask := func(scheme string, client, name int) int {
			w := httptest.NewRecorder()
			r := httptest.NewRequestWithContext(t.Context(), http.MethodGet, fmt.Sprintf("%s://example.com/.well-known/lnurlp/%d/invoice?amount=1", scheme, name), nil)
			r.RemoteAddr = fmt.Sprintf("192.0.2.%d:1", client)
			routes.ServeHTTP(w, r)
			return w.Code
		}
		for n := range 1000 {
			ask("https", n%100, 0)
			ask("https", 100, n)
		}
		require.Less(t, len(h.asked), 300)
		require.Equal(t, http.StatusOK, ask("https", 101, 1))
		for n := 1; n < 1000; n++ {
			require.Equal(t, http.StatusOK, ask("http", 100, n), "that is a web server")
		}
	})
}
