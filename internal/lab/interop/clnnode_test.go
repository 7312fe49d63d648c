package interop

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/bolt/invoice"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/crypto/curve"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

type object = map[string]any

// cln is a Core Lightning node.
type cln struct {
	*clitest.World
	key          curve.Scalar
	addr, socket string
	// whileQuiet, if set, runs in the pause of each splice that it starts.
	whileQuiet func()
}

func coreLightning(t *testing.T, flags ...string) implementation {
	path := program(t, "SPLICED_CLN")
	return func(w *clitest.World) foreign {
		c := &cln{World: w, key: curve.NewSecret(rand.Reader), addr: clitest.FreeAddrs(1)}
		self, err := os.Executable()
		require.NoError(w, err)
		standIn := filepath.Join(w.TempDir(), cliName)
		require.NoError(w, os.Symlink(self, standIn))
		server, err := url.Parse(w.Server.URL)
		require.NoError(w, err)
		dir, _ := launch(w, path, func(dir string) []string {
			return append([]string{
				"--network=regtest", "--lightning-dir=" + dir, "--log-level=debug", "--rescan=1",
				"--bind-addr=" + c.addr, "--disable-dns", "--autoconnect-seeker-peers=0", "--announce-addr-discovered=false",
				"--bitcoin-cli=" + standIn, "--bitcoin-rpcconnect=" + server.Hostname(), "--bitcoin-rpcport=" + server.Port(),
				"--bitcoin-rpcuser=" + w.Server.User,
				// These three are as strict as on the main network.
				"--ignore-fee-limits=false", "--cltv-final=18", "--max-concurrent-htlcs=30",
				"--developer", "--dev-bitcoind-poll=1", "--dev-no-reconnect", "--dev-force-privkey=" + hex.EncodeToString(c.key[:]),
			}, flags...)
		})
		c.socket = filepath.Join(dir, "regtest", "lightning-rpc")
		w.Until("Core Lightning answers", func() bool { return c.try(nil, "getinfo", object{}) == nil })
		return c
	}
}

func (c *cln) try(result any, method string, params object) error {
	conn, err := net.Dial("unix", c.socket)
	if err != nil {
		return err
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(2 * clitest.Patience)) // It outlasts the timeout of a multi-part payment.
	if err := json.NewEncoder(conn).Encode(object{"jsonrpc": "2.0", "id": 1, "method": method, "params": params}); err != nil {
		return err
	}
	answer := struct {
		Result any
		Error  json.RawMessage
	}{Result: result}
	if err := json.NewDecoder(conn).Decode(&answer); err != nil {
		return fmt.Errorf("%s: %w", method, err)
	}
	if answer.Error != nil {
		return fmt.Errorf("%s: %s", method, answer.Error)
	}
	return nil
}

func (c *cln) call(result any, method string, params object) {
	c.Helper()
	require.NoError(c, c.try(result, method, params))
}

// text returns one field of an answer.
func (c *cln) text(field, method string, params object) string {
	c.Helper()
	var answer object
	c.call(&answer, method, params)
	return fmt.Sprint(answer[field])
}

func (c *cln) identity() (curve.Scalar, string) { return c.key, c.addr }

func (c *cln) height() int32 {
	var info struct{ Blockheight int32 }
	c.call(&info, "getinfo", object{})
	return info.Blockheight
}

func (c *cln) address() string { return c.text("p2tr", "newaddr", object{"addresstype": "p2tr"}) }

func (c *cln) onChain() (sat int64) {
	var funds struct {
		Outputs []struct {
			Msat   int64 `json:"amount_msat"`
			Status string
		}
	}
	c.call(&funds, "listfunds", object{})
	for _, out := range funds.Outputs {
		if out.Status == "confirmed" {
			sat += out.Msat / 1000
		}
	}
	return sat
}

func (c *cln) connect(hub, addr string) { _ = c.try(nil, "connect", object{"id": hub + "@" + addr}) }

func (c *cln) open(hub string, capacity, push int64) (string, error) {
	var opened struct{ TxID string }
	err := c.try(&opened, "fundchannel", object{"id": hub, "amount": capacity, "push_msat": push * 1000, "announce": false})
	return opened.TxID, err
}

type clnChannel struct {
	ID        string `json:"channel_id"`
	ShortID   string `json:"short_channel_id"`
	Alias     struct{ Local string }
	State     string
	Connected bool   `json:"peer_connected"`
	Resumed   bool   `json:"reestablished"`
	Total     int64  `json:"total_msat"`
	Local     int64  `json:"to_us_msat"`
	TxID      string `json:"funding_txid"`
	Index     int    `json:"funding_outnum"`
	HTLCs     []any
	Inflight  []any
}

func (c *cln) list() []clnChannel {
	var list struct{ Channels []clnChannel }
	c.call(&list, "listpeerchannels", object{})
	return list.Channels
}

func (c *cln) channels() map[string]foreignChannel {
	all := map[string]foreignChannel{}
	for _, ch := range c.list() {
		open := ch.State == "CHANNELD_NORMAL" || ch.State == "CHANNELD_AWAITING_SPLICE"
		all[ch.ID] = foreignChannel{
			online: open && ch.Connected && ch.Resumed, htlcs: len(ch.HTLCs), capacity: ch.Total / 1000, local: ch.Local,
			funding: fmt.Sprint(ch.TxID, ":", ch.Index), candidates: len(ch.Inflight), route: ch.Alias.Local,
		}
	}
	return all
}

// invoice leaves the hint to Core Lightning, which makes it from the hub's channel_update.
func (c *cln) invoice(msat int64, _ string, _ *pb.Policy) (string, error) {
	var expose []string
	for _, ch := range c.list() {
		if strings.HasPrefix(ch.State, "CHANNELD_") {
			expose = append(expose, ch.ShortID)
		}
	}
	var made struct{ Bolt11 string }
	err := c.try(&made, "invoice", object{"amount_msat": msat, "label": rand.Text(), "description": "tea", "exposeprivatechannels": expose})
	return made.Bolt11, err
}

func (c *cln) pay(text string) error {
	var paid struct {
		Preimage chain.Hex `json:"payment_preimage"`
	}
	if err := c.try(&paid, "xpay", object{"invstring": text, "retry_for": 20}); err != nil {
		return err
	}
	inv, err := invoice.Decode(text)
	if err == nil && sha256.Sum256(paid.Preimage) != inv.Hash {
		return errors.New("xpay reports success with another payment's preimage")
	}
	return err
}

func (c *cln) payAmount(text string, msat int64) error {
	return c.try(new(object), "xpay", object{"invstring": text, "amount_msat": msat, "retry_for": 20})
}

func (c *cln) keysend(to string, msat int64) error {
	return c.try(nil, "xkeysend", object{"destination": to, "amount_msat": msat})
}

func (c *cln) sendPart(p part) error {
	var route []object
	for _, h := range p.hops {
		route = append(route, object{"id": h.node, "channel": h.channel, "amount_msat": h.msat, "delay": h.blocks})
	}
	hash := hex.EncodeToString(p.hash)
	err := c.try(nil, "sendpay", object{
		"route": route, "payment_hash": hash, "payment_secret": hex.EncodeToString(p.secret), "amount_msat": p.total, "partid": p.number, "groupid": 1,
	})
	if err != nil {
		return err
	}
	return c.try(nil, "waitsendpay", object{"payment_hash": hash, "partid": p.number, "groupid": 1})
}

func (c *cln) close(channel string, force bool) {
	c.call(nil, "close", object{"id": channel, "unilateraltimeout": map[bool]int{true: 1}[force]})
}

// splice starts a splice or a replacement that moves amount into the channel, or out if it is
// negative, and pays fee on top. It returns the change in its balance.
func (c *cln) splice(channel string, amount, fee int64) (change int64, sign func() (txid string, err error)) {
	var state struct {
		PSBT    string
		Signed  string `json:"signed_psbt"`
		Secured bool   `json:"commitments_secured"`
		TxID    string
	}
	if change = amount; amount > 0 {
		c.call(&state, "fundpsbt", object{"satoshi": amount + fee, "feerate": "0perkw", "startweight": 0, "excess_as_change": true})
	} else {
		change -= fee
		c.call(&state, "addpsbtoutput", object{"satoshi": -amount})
	}
	return change, func() (string, error) {
		// The rate is only declared, and understates the fee for a weight of up to 1,500.
		err := c.try(&state, "splice_init", object{
			"channel_id": channel, "relative_amount": change, "initialpsbt": state.PSBT, "feerate_per_kw": fmt.Sprint(fee*2/3, "perkw"), "force_feerate": true,
		})
		if c.whileQuiet != nil {
			c.whileQuiet()
		}
		for err == nil && !state.Secured {
			err = c.try(&state, "splice_update", object{"channel_id": channel, "psbt": state.PSBT})
		}
		if err == nil && amount > 0 {
			err = c.try(&state, "signpsbt", object{"psbt": state.PSBT})
			state.PSBT = state.Signed
		}
		if err == nil {
			err = c.try(&state, "splice_signed", object{"channel_id": channel, "psbt": state.PSBT})
		}
		return state.TxID, err
	}
}
