package api

import (
	"slices"
	"strings"
)

// class says what a method can do with the node's money. That decides which named tokens may have it, and whether its calls are recorded.
type class int

const (
	// administers is for the admin token alone, and is recorded. It is zero, so that it also holds for a method which classes lacks.
	administers class = iota
	// readsOnly changes nothing.
	readsOnly
	// movesNoMoney changes something else.
	movesNoMoney
	// spendsNothing accepts or calls off a movement of money, speaks for the node or copies its data, and is recorded.
	spendsNothing
	// spendsBounded is recorded, and counts toward a daily limit. It needs an entry in spendings.
	spendsBounded
	// spendsUnbounded is recorded. Its request does not bound its cost, so a token with a limit cannot have it.
	spendsUnbounded
)

func (c class) recorded() bool { return c != readsOnly && c != movesNoMoney }

// classOf goes by the verb for a method that only reads, and by classes for any other.
func classOf(method string) class {
	if reads(method) {
		return readsOnly
	}
	return classes[method]
}

// classes must have every method whose name does not begin with one of the verbs in reads. docs/tokens.md has the same table.
var classes = map[string]class{
	"ConnectPeer":    movesNoMoney,
	"CreateInvoice":  movesNoMoney,
	"CreateOffer":    movesNoMoney,
	"DisconnectPeer": movesNoMoney,
	"NewAddress":     movesNoMoney,
	"SetForeground":  movesNoMoney,

	"Backup": spendsNothing, // Only the seed opens it.

	"ResolveLightningAddress": movesNoMoney, // These have the node call a server of the caller's choice.
	"ResolveWithdrawCode":     movesNoMoney,
	"RedeemWithdrawCode":      movesNoMoney,

	"RequestInvoice": movesNoMoney, // It can have a wallet woken.

	"CancelInvoice": spendsNothing,
	"CancelSplice":  spendsNothing,
	"SettleInvoice": spendsNothing,
	"SignMessage":   spendsNothing,
	"WithdrawOffer": spendsNothing,

	"BuyInbound":   spendsBounded,
	"Keysend":      spendsBounded,
	"OpenChannels": spendsBounded,
	"PayInvoice":   spendsBounded,
	"PayOffer":     spendsBounded,
	"SpliceIn":     spendsBounded,
	"SpliceOut":    spendsBounded,
	"Withdraw":     spendsBounded,

	"PayLightningAddress": spendsBounded,

	"BumpSettlement":   spendsUnbounded,
	"BumpSplice":       spendsUnbounded,
	"BumpTransaction":  spendsUnbounded,
	"CloseChannel":     spendsUnbounded,
	"RunSettlement":    spendsUnbounded,
	"SetChannelPolicy": spendsUnbounded,

	"AddMachine":      administers,
	"CancelMove":      administers,
	"CreateToken":     administers,
	"CreateWebhook":   administers,
	"DeleteWebhook":   administers,
	"DrainMachine":    administers,
	"FinalizeUpgrade": administers,
	"MergeShards":     administers,
	"OverrideRestart": administers,
	"PruneAuditLog":   administers,
	"PruneHistory":    administers,
	"Recover":         administers,
	"ReloadPrices":    administers,
	"RevokeToken":     administers,
	"RotateToken":     administers,
	"SetReceiving":    administers,
	"SetReplicas":     administers,
	"SetZones":        administers,
	"SplitShard":      administers,
}

// reads goes by the verb.
func reads(method string) bool {
	return slices.ContainsFunc([]string{"Get", "List", "Quote", "Subscribe", "Export", "Decode", "Verify"}, func(verb string) bool { return strings.HasPrefix(method, verb) })
}

// views is all that the read-only token may call. Who has paid whom is only for a token that names ListForwards.
func views(method string) bool { return reads(method) && method != listForwards }

const listForwards = "ListForwards"

func receives(method string) bool {
	return slices.Contains([]string{"GetInfo", "CreateInvoice", "SettleInvoice", "CancelInvoice", "GetInvoice", "ListInvoices", "DecodeInvoice"}, method)
}

func opens(method string) bool {
	return views(method) || method == "ConnectPeer" || method == "OpenChannels"
}

func scrapes(method string) bool { return method == "Get /metrics" }
