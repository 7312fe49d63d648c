package op

// Glances reports whether a request only reads what is stored, so that a group may answer it from an old block.
func Glances(request any) bool {
	switch request.(type) {
	case *GetTotals, *GetWallet, *ListChannels, *ListPeers, *ListSplices, *ListRows, *ListWalletTxs, *GetPayment, *GetInvoice, *GetEventSpan, *ReadEvents,
		*CheckToken, *ListAuditLog, *GetDuty, *GetHistoryID, *ListWithdrawals, *ReadTimeline:
		return true
	}
	return false
}

// Routine is a request of another package for which IsRoutine holds.
type Routine interface{ IsRoutine() }

// IsRoutine reports whether a request is one that a node gets without serving anybody: as it starts, is looked at, rehearses a recovery, and stops.
// Any other makes every other copy of its directory stale, so a new read belongs here: see TestNoReadTakesTheMark.
func IsRoutine(request any) bool {
	switch r := request.(type) {
	case *Scoped:
		return IsRoutine(r.Request)
	case *GetCensus, *GetReceiving, *GetLoad, *GetRecovery, *Recover, *GetBooks, *LogTransit, *GetTransit, *ListSettlements, *EndHolds, *SetForeground, *ListTokens, *RecordCalls,
		*Mark, *FindKey, *GetRelay, *QuotePay, *QuoteSplice, *PriceSplice, *GetWebhooks, *AdvanceWebhook,
		*ReviewWebhooks, *ListOutflows, *EndOutflows, Routine:
		return true
	}
	return Glances(request)
}
