package judge

import (
	"fmt"
	"maps"
	"strings"

	pb "harborlane.example/spliced/proto/spliced/v1"
)

// checkOneHistory holds a phone's history to its other lists, and once nothing in it is undecided, to its balance.
func (j *judge) checkOneHistory(node string, entries []*pb.HistoryEntry) {
	listed, ids, txs := map[string]int{}, map[string]bool{}, map[string]bool{}
	var sum int64
	decided := true
	for i, e := range entries {
		if ids[e.Id] || i > 0 && entries[i-1].At != nil && (e.At == nil || e.At.AsTime().After(entries[i-1].At.AsTime())) {
			j.breach(Lists, "%s's history has {%v} twice, or out of order", node, e)
		}
		ids[e.Id], txs[e.Txid], sum = true, true, sum+e.ChangeMsat
		done := e.Status == pb.HistoryStatus_HISTORY_STATUS_SUCCEEDED
		decided = decided && (done || e.Status == pb.HistoryStatus_HISTORY_STATUS_FAILED)
		switch kind := strings.TrimPrefix(e.Kind.String(), "HISTORY_KIND_"); kind {
		case "PAYMENT":
			listed[asPayment(e.PaymentHash, e.IdempotencyKey, done, -e.ChangeMsat)]++
		case "RECEIPT":
			listed[asReceipt(e.PaymentHash, e.Description, done, e.ChangeMsat)]++
		case "SPLICE_IN", "SPLICE_OUT", "PURCHASE":
			listed[asSplice(e.Channel, e.IdempotencyKey, done, e.Txid)]++
		}
	}
	for _, p := range final[*pb.ListPaymentsResponse](j, node).GetPayments() {
		listed[asPayment(p.PaymentHash, p.IdempotencyKey, p.Status == pb.PaymentStatus_PAYMENT_STATUS_SUCCEEDED, p.DeliveredMsat+p.FeeMsat)]--
	}
	for _, i := range final[*pb.ListInvoicesResponse](j, node).GetInvoices() {
		if i.PaidAt != nil {
			listed[asReceipt(i.PaymentHash, i.Description, i.Status == pb.InvoiceStatus_INVOICE_STATUS_PAID, i.ReceivedMsat-i.ReversedMsat)]--
		}
	}
	for _, s := range final[*pb.ListSplicesResponse](j, node).GetSplices() {
		listed[asSplice(s.Channel, s.IdempotencyKey, s.Status == pb.SpliceStatus_SPLICE_STATUS_LOCKED, s.Txid)]--
	}
	maps.DeleteFunc(listed, func(_ string, surplus int) bool { return surplus == 0 })
	for item, surplus := range sorted(listed) {
		j.breach(Lists, "%s's history has %+d of %s, against its other lists", node, surplus, item)
	}
	for _, tx := range final[*pb.ListTransactionsResponse](j, node).GetTransactions() {
		if tx.FeeSat > 0 && !txs[tx.Txid] && decided && tx.SpentSat-tx.ReceivedSat > tx.FeeSat {
			j.breach(Lists, "%s's history lacks its wallet's payment %s", node, tx.Txid)
		}
	}
	if balance := final[*pb.GetBalanceResponse](j, node); decided && len(balance.GetIncomplete()) == 0 {
		j.Seen["histories that add up to a balance"]++
		if sum != balance.GetTotalMsat() {
			j.breach(Lists, "%s's history adds up to %d msat, and its balance is %d", node, sum, balance.GetTotalMsat())
		}
	}
}

func asPayment(hash, key string, done bool, cost int64) string {
	if !done {
		return fmt.Sprintf("the unpaid payment %s under %q", hash, key)
	}
	return fmt.Sprintf("the payment %s under %q for %d msat", hash, key, cost)
}

func asReceipt(hash, description string, done bool, amount int64) string {
	return fmt.Sprintf("the receipt %s for %q of %d msat (paid: %t)", hash, description, amount, done)
}

func asSplice(channel, key string, done bool, txid string) string {
	return fmt.Sprintf("the splice %q of %s in %s (locked: %t)", key, channel, txid, done)
}
