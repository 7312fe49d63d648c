package judge

import (
	"harborlane.example/spliced/check/record"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// row is what the record says that a node's export must have under one kind and reference.
type row struct{ amount, fee, count int64 }

// place is where a row belongs. Deposits and forwards are added up, so they have no reference.
type place struct {
	node      string
	kind      pb.EntryKind
	reference string
}

// label is what a row says of the request behind it.
type label struct{ key, externalID, payee, address string }

func (j *judge) expectRow(node string, kind pb.EntryKind, reference string, amount, fee int64) {
	at := place{node, kind, reference}
	j.rows[at] = row{j.rows[at].amount + amount, j.rows[at].fee + fee, j.rows[at].count + 1}
}

// checkExports holds each node's export in the final reads to what its clients did, and all of them to the chain.
func (j *judge) checkExports() {
	got, minersFees := map[place]row{}, int64(0)
	for node := range sorted(j.Nodes) {
		for _, e := range j.checkReconciled(node).GetEntries() {
			j.Seen["rows of exports"]++
			at, count := place{node, e.Kind, e.Reference}, int64(1)
			if due, named := j.labels[at]; named && due != (label{e.IdempotencyKey, e.ExternalId, e.NodeId, e.Address}) {
				j.breach(Export, "%s exports {%v}, and the record has %+v", node, e, due)
			}
			switch e.Kind {
			case pb.EntryKind_ENTRY_KIND_FORWARDING:
				at.reference, count = "", e.Forwards
			case pb.EntryKind_ENTRY_KIND_DEPOSIT:
				at.reference, count = "", 0 // the faucet may pay several grants at once
			case pb.EntryKind_ENTRY_KIND_PAYMENT, pb.EntryKind_ENTRY_KIND_RECEIPT, pb.EntryKind_ENTRY_KIND_OPENING_FEE:
			case pb.EntryKind_ENTRY_KIND_WITHDRAWAL:
				minersFees += e.FeeMsat
			case pb.EntryKind_ENTRY_KIND_LOSS, pb.EntryKind_ENTRY_KIND_GAIN, pb.EntryKind_ENTRY_KIND_UNKNOWN:
				j.breach(Export, "%s has closed nothing by force and lost no disk, and exports {%v}", node, e)
				continue
			default:
				minersFees += e.FeeMsat
				continue
			}
			got[at] = row{got[at].amount + e.AmountMsat, got[at].fee + e.FeeMsat, got[at].count + count}
		}
	}
	for _, g := range j.Grants {
		at := place{node: g.Node, kind: pb.EntryKind_ENTRY_KIND_DEPOSIT}
		j.rows[at] = row{amount: j.rows[at].amount + g.Sat*1000}
	}
	for at, extra := range sorted(got) {
		if _, due := j.rows[at]; !due {
			j.breach(Export, "%v is %+v in the export, and not in the record", at, extra)
		}
	}
	for at, due := range sorted(j.rows) {
		if got[at] != due {
			j.breach(Export, "%v is %+v in the export, and %+v in the record", at, got[at], due)
		}
	}
	if minersFees != j.minersFees*1000 {
		j.breach(Export, "the exports have %d msat for miners, who got %d sat", minersFees, j.minersFees)
	}
}

// checkReconciled checks that a node's last export adds up, row by row and to its last listings of coins and channels.
func (j *judge) checkReconciled(node string) *pb.ExportBooksResponse {
	export := final[*pb.ExportBooksResponse](j, node)
	var summed, listed struct{ wallet, channels int64 }
	for _, e := range export.GetEntries() {
		summed.wallet, summed.channels = summed.wallet+e.WalletMsat, summed.channels+e.ChannelsMsat
		if e.WalletMsat+e.ChannelsMsat != e.AmountMsat-e.FeeMsat {
			j.breach(Export, "%s exports {%v}, which does not balance", node, e)
		}
	}
	for _, coin := range final[*pb.GetWalletResponse](j, node).GetCoins() {
		listed.wallet += coin.AmountSat * 1000
	}
	for _, ch := range final[*pb.ListChannelsResponse](j, node).GetChannels() {
		if ch.Status == open {
			listed.channels += ch.LocalMsat
		}
	}
	r := export.GetReconciliation()
	if summed != listed || r == nil || r.WalletMsat != listed.wallet || r.ChannelsMsat != listed.channels || r.WalletDifferenceMsat|r.ChannelsDifferenceMsat != 0 {
		j.breach(Export, "%s lists %+v msat, its rows come to %+v, and its export says {%v}", node, listed, summed, r)
	}
	return export
}

// expectRows notes the rows of a payment that succeeded.
func (j *judge) expectRows(p *payment, kept int64) {
	j.expectRow(p.payer, pb.EntryKind_ENTRY_KIND_PAYMENT, p.sent.PaymentHash, -p.amount, p.fee())
	j.expectRow(p.payee, pb.EntryKind_ENTRY_KIND_RECEIPT, p.sent.PaymentHash, p.amount, kept)
	j.labels[place{p.payer, pb.EntryKind_ENTRY_KIND_PAYMENT, p.sent.PaymentHash}] = label{key: p.sent.IdempotencyKey, payee: j.Nodes[p.payee]}
	j.labels[place{p.payee, pb.EntryKind_ENTRY_KIND_RECEIPT, p.sent.PaymentHash}] = label{key: p.received.GetIdempotencyKey(), externalID: p.received.GetExternalId()}
	if kept > 0 {
		j.expectRow(record.Hub, pb.EntryKind_ENTRY_KIND_OPENING_FEE, p.sent.PaymentHash, kept, 0)
	}
	if p.payer != record.Hub && p.payee != record.Hub {
		j.expectRow(record.Hub, pb.EntryKind_ENTRY_KIND_FORWARDING, "", p.fee(), 0)
	}
}
