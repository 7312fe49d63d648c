// Package lnurlserver gives a hub's wallets Lightning addresses (LUD-16), by serving LNURL-pay (LUD-06).
//
// It keeps no state. It finds a name's node id in a directory, and has the hub fetch each invoice from that wallet.
// So its token needs only RequestInvoice. See journal/a-code-that-lasts.md.
package lnurlserver

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"regexp"
	"strconv"
	"strings"

	"harborlane.example/spliced/internal/app/api"
	"harborlane.example/spliced/internal/contract/op"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// Hub is the one call that a Server makes.
type Hub interface {
	RequestInvoice(context.Context, *pb.RequestInvoiceRequest) (*pb.RequestInvoiceResponse, error)
}

// Server answers payers.
type Server struct {
	Hub Hub
	// Domain is what follows the @ in its addresses.
	Domain string
	// Names has a file for each name, which holds a node id in hex.
	Names fs.FS
	// MinMsat and MaxMsat are the range that payers are shown. A wallet's own may be narrower.
	MinMsat, MaxMsat int64
	Log              *slog.Logger

	limits *limits
}

// Handler returns the routes. Call it once.
func (s *Server) Handler() http.Handler {
	s.limits = newLimits()
	mux := http.NewServeMux()
	mux.Handle("GET /.well-known/lnurlp/{name}", s.route(s.describe))
	mux.Handle("GET /.well-known/lnurlp/{name}/invoice", s.route(s.invoice))
	return mux
}

// refusal is LUD-06's error, with the HTTP status that it is sent under.
type refusal struct {
	code   int
	Status string `json:"status"`
	Reason string `json:"reason"`
}

func refuse(code int, format string, args ...any) *refusal {
	return &refusal{code: code, Status: "ERROR", Reason: fmt.Sprintf(format, args...)}
}

// user is a name with its wallet.
type user struct{ name, nodeID string }

func (s *Server) route(answer func(*http.Request, user) (any, *refusal)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var body any
		u, refused := s.lookUp(strings.ToLower(r.PathValue("name")))
		if refused == nil {
			body, refused = answer(r, u)
		}
		w.Header().Set("Content-Type", "application/json")
		w.Header().Set("Cache-Control", "no-store")
		w.Header().Set("Access-Control-Allow-Origin", "*") // LUD-01 asks for it, for wallets that run in a browser.
		if refused != nil {
			w.WriteHeader(refused.code)
			body = refused
		}
		_ = json.NewEncoder(w).Encode(body) // the payer has gone
	})
}

var (
	validName   = regexp.MustCompile(`^[a-z0-9_-][a-z0-9_.-]{0,63}$`)
	validNodeID = regexp.MustCompile(`^0[23][0-9a-fA-F]{64}$`)

	unknownName = refuse(http.StatusNotFound, "There is no such address.")
	broken      = refuse(http.StatusBadGateway, "The address cannot be paid just now.")
)

func (s *Server) lookUp(name string) (user, *refusal) {
	if !validName.MatchString(name) {
		return user{}, unknownName
	}
	data, err := fs.ReadFile(s.Names, name)
	id := strings.TrimSpace(string(data))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return user{}, unknownName
	case err != nil || !validNodeID.MatchString(id):
		s.Log.Error("a name's file holds no node id", "name", name, "error", err)
		return user{}, broken
	}
	return user{name, id}, nil
}

// metadata must be the same in both requests, since the invoice has its hash.
func (s *Server) metadata(u user) string {
	address := u.name + "@" + s.Domain
	text, _ := json.Marshal([][]string{{"text/plain", "Payment to " + address}, {"text/identifier", address}}) // it cannot fail
	return string(text)
}

// describe wakes nobody, since wallets ask as soon as an address is typed.
func (s *Server) describe(_ *http.Request, u user) (any, *refusal) {
	return map[string]any{
		"tag": "payRequest", "callback": "https://" + s.Domain + "/.well-known/lnurlp/" + u.name + "/invoice",
		"minSendable": s.MinMsat, "maxSendable": s.MaxMsat, "metadata": s.metadata(u),
	}, nil
}

func (s *Server) invoice(r *http.Request, u user) (any, *refusal) {
	amount, err := strconv.ParseInt(r.URL.Query().Get("amount"), 10, 64)
	if err != nil || amount < s.MinMsat || amount > s.MaxMsat {
		return nil, refuse(http.StatusBadRequest, "The amount must be from %d to %d msat.", s.MinMsat, s.MaxMsat)
	}
	leave, refused := s.limits.admit(r, u)
	if refused != nil {
		return nil, refused
	}
	defer leave()
	hash := sha256.Sum256([]byte(s.metadata(u)))
	ctx, cancel := context.WithTimeout(r.Context(), api.DefaultTimeout)
	defer cancel()
	answer, err := s.Hub.RequestInvoice(ctx, &pb.RequestInvoiceRequest{NodeId: u.nodeID, AmountMsat: amount, DescriptionHash: hex.EncodeToString(hash[:])})
	if err != nil {
		return nil, s.explain(r.Context(), u, err)
	}
	return map[string]any{"pr": answer.Invoice, "routes": []any{}}, nil
}

// explain tells a payer what to do, and nothing of the hub's own errors.
func (s *Server) explain(ctx context.Context, u user, err error) *refusal {
	failure := api.Detail(err)
	switch code := op.Code(failure.GetCode()); {
	case code == op.NotFound:
		return refuse(http.StatusNotFound, "This wallet takes no payments at its address.")
	case code == op.Rejected, failure.GetField() == "amount_msat":
		return refuse(http.StatusBadRequest, "This wallet cannot take that amount.")
	case code == op.PeerOffline:
		return refuse(http.StatusServiceUnavailable, "The wallet is offline. Try again later.")
	case code == op.Busy:
		return walletBusy
	case !failure.GetRetryable() && ctx.Err() == nil:
		s.Log.Error("the hub gave no invoice", "name", u.name, "error", err)
	}
	return broken
}
