package api

import (
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/contract/op"
)

func TestScopedTokensMoveNoMoney(t *testing.T) {
	url, _ := serve(t)
	invoices := []string{"CreateInvoice", "SettleInvoice", "CancelInvoice"}
	both := []string{"GetInfo", "GetInvoice", "DecodeInvoice"}
	reading := []string{"GetBalance", "GetRecovery", "GetCluster", "ListMoves", "GetWallet", "GetPayment", "ListChannels", "ListPeers", "ListSplices", "ListSettlements", "ListSpliceRequests", "QuotePayment"}
	admin := []string{
		"Withdraw", "OpenChannels", "CloseChannel", "SetChannelPolicy", "PayInvoice", "Keysend", "SpliceIn", "SpliceOut", "CancelSplice", "BumpSplice",
		"RunSettlement", "BumpSettlement", "AddMachine", "DrainMachine", "FinalizeUpgrade", "OverrideRestart", "ConnectPeer", "DisconnectPeer", "NewAddress",
		"SetReplicas", "SetZones", "SplitShard", "MergeShards", "CancelMove",
		"BuyInbound", "SetForeground", "PruneHistory", "ReloadPrices", "Recover", "CreateToken", "RotateToken", "RevokeToken", "PruneAuditLog",
	}
	all := slices.Concat(invoices, both, reading, admin)
	for scope, allowed := range map[config.Scope][]string{
		config.Admin: all, config.InvoiceOnly: slices.Concat(invoices, both), config.ReadOnly: slices.Concat(both, reading),
		config.Channels: slices.Concat(both, reading, []string{"ConnectPeer", "OpenChannels"}), config.Metrics: nil,
	} {
		for _, method := range all {
			status, header, _ := post(t, url, "Bearer "+scope.Token(token), method, "{}")
			require.NotEqual(t, http.StatusUnauthorized, status)
			refused := status == http.StatusForbidden && header.Get("Spliced-Code") == "forbidden"
			require.Equal(t, !slices.Contains(allowed, method), refused, "%s calls %s", scope, method)
		}
		status, _, _ := post(t, url, "Bearer "+scope.Token(token+"-old"), "GetInfo", "{}")
		require.Equal(t, http.StatusUnauthorized, status, "a new admin token revokes the %s one", scope)
	}
}

func TestTheInvoiceTokenBuysNoChannel(t *testing.T) {
	url, _ := serve(t)
	status, _, _ := post(t, url, "Bearer "+config.InvoiceOnly.Token(token), "CreateInvoice", `{"amount_msat": 1, "buy_channel": {"trust_unconfirmed": true}}`)
	require.Equal(t, http.StatusForbidden, status)
}

func TestTheChannelsTokenGivesNothingAway(t *testing.T) {
	url, _ := serve(t)
	for _, request := range []string{`{"channels": [{"push_msat": 1}]}`, `{"fee_rate_sat_per_vbyte": 9000}`, `{"all": true}`} {
		status, _, _ := post(t, url, "Bearer "+config.Channels.Token(token), "OpenChannels", request)
		require.Equal(t, http.StatusForbidden, status, request)
	}
}

func TestReadingForwardsTakesARightOfItsOwn(t *testing.T) {
	url, _ := serve(t)
	admin := NewClient(url, token, nil)
	for secret, may := range map[string]bool{
		config.Channels.Token(token): false, config.ReadOnly.Token(token): false, unlimitedToken(t, admin, "reader", "read-only"): false,
		token: true, unlimitedToken(t, admin, "support", "read-only", "ListForwards"): true,
	} {
		status, _, _ := post(t, url, "Bearer "+secret, "ListForwards", "{}")
		require.NotContains(t, []int{http.StatusUnauthorized, http.StatusNotFound}, status)
		require.Equal(t, may, status != http.StatusForbidden, secret)
	}
}

func TestEachTokenHasItsOwnRate(t *testing.T) {
	a := newAccess(token)
	call := func(scope config.Scope) *op.Error {
		return a.find(scope.Token(token)).admit("GetInfo")
	}
	for _, g := range a.builtIn {
		g.pace.SetLimit(1e-6) // Nothing refills, however slow the test.
	}
	for range ScopedRate {
		require.Nil(t, call(config.ReadOnly))
	}
	require.Equal(t, op.Busy, call(config.ReadOnly).Code)
	require.Nil(t, call(config.InvoiceOnly))
	require.Nil(t, call(config.Admin))
}
