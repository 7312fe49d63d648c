package interop

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/btcsuite/btcd/btcutil/v2/hdkeychain"
	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/crypto/curve"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// lnd is an lnd node, driven through its REST API.
type lnd struct {
	*clitest.World
	key        curve.Scalar
	addr, rest string
	pid        int
}

// knownWallet draws a root, and derives its node key. lnd strays from BIP 32 at a key that begins with a zero, so such roots are passed over.
func knownWallet(w *clitest.World) (*hdkeychain.ExtendedKey, curve.Scalar) {
	root, err := hdkeychain.NewMaster([]byte(rand.Text()), &chaincfg.RegressionNetParams)
	require.NoError(w, err)
	node, strays := root, false
	for _, step := range []uint32{hdkeychain.HardenedKeyStart + 1017, hdkeychain.HardenedKeyStart + 1, hdkeychain.HardenedKeyStart + 6, 0, 0} {
		strays = strays || node.IsAffectedByIssue172()
		node, err = node.Derive(step)
		require.NoError(w, err)
	}
	if strays {
		return knownWallet(w)
	}
	key, err := node.ECPrivKey()
	require.NoError(w, err)
	return root, curve.Scalar(key.Serialize())
}

func lightningDaemon(t *testing.T, flags ...string) implementation {
	return lightningDaemonIn(t, nil, flags...)
}

func lightningDaemonIn(t *testing.T, env []string, flags ...string) implementation {
	path := program(t, "SPLICED_LND")
	return func(w *clitest.World) foreign {
		l := &lnd{World: w, addr: clitest.FreeAddrs(1), rest: clitest.FreeAddrs(1)}
		_, l.pid = launch(w, path, func(dir string) []string {
			return append([]string{
				"--bitcoin.regtest", "--lnddir=" + dir, "--nobootstrap", "--listen=" + l.addr, "--rpclisten=" + clitest.FreeAddrs(1),
				"--restlisten=" + l.rest, "--no-rest-tls", "--no-macaroons", "--tlsdisableautofill",
				"--bitcoin.node=bitcoind", "--bitcoind.rpchost=" + strings.TrimPrefix(w.Server.URL, "http://"),
				"--bitcoind.rpcuser=" + w.Server.User, "--bitcoind.rpcpass=" + w.Server.Password,
				"--bitcoind.rpcpolling", "--bitcoind.blockpollinginterval=100ms", "--bitcoind.txpollinginterval=100ms",
				"--accept-keysend", "--maxpendingchannels=3", "--trickledelay=50", "--debuglevel=info,PEER=debug",
			}, flags...)
		}, env...)
		var root *hdkeychain.ExtendedKey
		root, l.key = knownWallet(w)
		w.Until("lnd has a wallet", func() bool {
			return l.try(nil, "POST /v1/initwallet", object{"wallet_password": []byte("password"), "extended_master_key": root.String()}) == nil
		})
		w.Until("lnd is running", func() bool {
			var got struct{ State string }
			return l.try(&got, "GET /v1/state", nil) == nil && got.State == "SERVER_ACTIVE"
		})
		return l
	}
}

// try reads one answer, which for a stream is the first.
func (l *lnd) try(result any, call string, params object) error {
	method, path, _ := strings.Cut(call, " ")
	var body io.Reader
	if params != nil {
		data, _ := json.Marshal(params) // plain values
		body = bytes.NewReader(data)
	}
	request, err := http.NewRequestWithContext(l.Context(), method, "http://"+l.rest+path, body)
	if err != nil {
		return err
	}
	response, err := (&http.Client{Timeout: 2 * clitest.Patience}).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	var answer json.RawMessage
	switch err := json.NewDecoder(response.Body).Decode(&answer); {
	case err != nil || response.StatusCode != http.StatusOK:
		return errors.Join(fmt.Errorf("%s: %s", call, answer), err)
	case result == nil:
		return nil
	}
	return json.Unmarshal(answer, result)
}

func (l *lnd) call(result any, call string, params object) {
	l.Helper()
	require.NoError(l, l.try(result, call, params))
}

func (l *lnd) identity() (curve.Scalar, string) { return l.key, l.addr }

func (l *lnd) height() int32 {
	var info struct {
		Height int32 `json:"block_height"`
		Synced bool  `json:"synced_to_chain"`
	}
	if l.call(&info, "GET /v1/getinfo", nil); !info.Synced {
		return 0
	}
	return info.Height
}

func (l *lnd) address() string {
	var made struct{ Address string }
	l.call(&made, "GET /v1/newaddress", nil)
	return made.Address
}

func (l *lnd) onChain() int64 {
	var balance struct {
		Confirmed int64 `json:"confirmed_balance,string"`
	}
	l.call(&balance, "GET /v1/balance/blockchain", nil)
	return balance.Confirmed
}

func (l *lnd) connect(hub, addr string) {
	_ = l.try(nil, "POST /v1/peers", object{"addr": object{"pubkey": hub, "host": addr}})
}

func (l *lnd) bytes(text string) []byte {
	raw, err := hex.DecodeString(text)
	require.NoError(l, err)
	return raw
}

func (l *lnd) open(hub string, capacity, push int64) (string, error) {
	var point struct {
		TxID []byte `json:"funding_txid_bytes"`
	}
	err := l.try(&point, "POST /v1/channels", object{"node_pubkey": l.bytes(hub), "local_funding_amount": capacity, "push_sat": push, "private": true})
	slices.Reverse(point.TxID)
	return hex.EncodeToString(point.TxID), err
}

type lndChannel struct {
	Active, Initiator bool
	Point             string `json:"channel_point"`
	ShortID           uint64 `json:"chan_id,string"`
	PeerAlias         uint64 `json:"peer_scid_alias,string"`
	Capacity          int64  `json:",string"`
	Local             int64  `json:"local_balance,string"`
	Fee               int64  `json:"commit_fee,string"`
	HTLCs             []any  `json:"pending_htlcs"`
}

func (l *lnd) list() []lndChannel {
	var list struct{ Channels []lndChannel }
	l.call(&list, "GET /v1/channels?peer_alias_lookup=false", nil)
	return list.Channels
}

func (l *lnd) channels() map[string]foreignChannel {
	all := map[string]foreignChannel{}
	for _, ch := range l.list() {
		funding, err := wire.NewOutPointFromString(ch.Point)
		require.NoError(l, err)
		if ch.Initiator {
			ch.Local += ch.Fee + int64(2*bolt3.AnchorAmount)
		}
		// It can route once its graph has its own channel_update. The hub's must be there too, except
		// that lnd drops it when an aliased channel is six blocks deep.
		var edge object
		_ = l.try(&edge, fmt.Sprint("GET /v1/graph/edge/", ch.ShortID), nil)
		first, second := edge["node1_policy"] != nil, edge["node2_policy"] != nil
		routes := first && second || ch.PeerAlias != 0 && (first || second)
		all[ln.NewChannelID(*funding).String()] = foreignChannel{
			online: ch.Active && routes, htlcs: len(ch.HTLCs), capacity: ch.Capacity, local: ch.Local * 1000,
			funding: ch.Point, route: ln.ShortID(ch.ShortID).String(),
		}
	}
	return all
}

// invoice has to spell the hint out, because lnd makes none through a node without public channels.
// It names the channel as lnd would: by the hub's alias if they agreed on aliases.
func (l *lnd) invoice(msat int64, hub string, policy *pb.Policy) (string, error) {
	var hints []object
	for _, ch := range l.list() {
		hints = append(hints, object{"hop_hints": []object{{
			"node_id": hub, "chan_id": fmt.Sprint(max(ch.PeerAlias, ch.ShortID)), "fee_base_msat": policy.BaseFeeMsat,
			"fee_proportional_millionths": policy.FeePpm, "cltv_expiry_delta": policy.ExpiryDeltaBlocks,
		}}})
	}
	var made struct {
		Text string `json:"payment_request"`
	}
	err := l.try(&made, "POST /v1/invoices", object{"value_msat": msat, "route_hints": hints})
	return made.Text, err
}

func (l *lnd) send(params object) error {
	// An earlier failure must not keep it from trying.
	if err := l.try(nil, "POST /v2/router/mc/reset", object{}); err != nil {
		return err
	}
	params["timeout_seconds"], params["fee_limit_sat"], params["no_inflight_updates"] = clitest.Patience/time.Second, 1000, true
	var answer struct{ Result object }
	if err := l.try(&answer, "POST /v2/router/send", params); err != nil || answer.Result["status"] == "SUCCEEDED" {
		return err
	}
	return fmt.Errorf("the payment failed: %v", answer.Result)
}

func (l *lnd) pay(invoice string) error { return l.send(object{"payment_request": invoice}) }

func (l *lnd) payAmount(invoice string, msat int64) error {
	return l.send(object{"payment_request": invoice, "amt_msat": msat})
}

func (l *lnd) keysend(to string, msat int64) error {
	preimage := sha256.Sum256([]byte(rand.Text()))
	hash := sha256.Sum256(preimage[:])
	return l.send(object{"dest": l.bytes(to), "amt_msat": msat, "payment_hash": hash[:], "dest_custom_records": object{"5482373484": preimage[:]}})
}

func (l *lnd) sendPart(p part) error {
	height := clitest.Ask[int32](l.World, "getblockcount")
	var hops []object
	for i, h := range p.hops {
		var block, tx, output uint64
		if _, err := fmt.Sscanf(h.channel, "%dx%dx%d", &block, &tx, &output); err != nil {
			return err
		}
		next := p.hops[min(i+1, len(p.hops)-1)]
		hops = append(hops, object{
			"chan_id": fmt.Sprint(block<<40 | tx<<16 | output), "pub_key": h.node, "amt_to_forward_msat": next.msat,
			"fee_msat": h.msat - next.msat, "expiry": height + next.blocks,
		})
	}
	hops[len(hops)-1]["mpp_record"] = object{"payment_addr": p.secret, "total_amt_msat": p.total}
	var attempt struct {
		Status  string
		Failure object
	}
	route := object{"hops": hops, "total_amt_msat": p.hops[0].msat, "total_time_lock": height + p.hops[0].blocks}
	err := l.try(&attempt, "POST /v2/router/route/send", object{"payment_hash": p.hash, "route": route})
	if err != nil || attempt.Status == "SUCCEEDED" {
		return err
	}
	return fmt.Errorf("the part failed: %v", attempt.Failure)
}

func (l *lnd) close(channel string, force bool) { l.closeWith(channel, fmt.Sprint("force=", force)) }

func (l *lnd) closeWith(channel, query string) {
	l.call(nil, fmt.Sprintf("DELETE /v1/channels/%s?%s", strings.Replace(l.channels()[channel].funding, ":", "/", 1), query), nil)
}
