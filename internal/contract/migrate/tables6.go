package migrate

import (
	"maps"
	"slices"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/group"
)

// namedTables are those of formats 4 to 6 that hold names, by prefix. The rest are not read at all, and the
// largest are among those: penalty history, receipts, payments and invoices.
var namedTables = map[string]conversion{
	"A":   numbered("shard.whereabouts"),
	"B":   numbered("blockcursor.Place"),
	"D":   numbered("channel.chore"),
	"Ee":  inTurn(flattened[event], inEvent(inMessage(namedMessages))),
	"Etc": numbered("op.ChannelBooks"),
	"Etf": numbered("op.Forwards"),
	"Eti": flattened[invoiceRow],
	"Etl": numbered("op.Loss"),
	"Eto": numbered("op.OpeningFee"),
	"Etp": flattened[paymentRow],
	"Etr": numbered("op.Resized"),
	"Ets": numbered("op.Splice"),
	"Etu": numbered("op.Pruned"),
	"Etw": numbered("op.WalletTx"),
	"J":   numbered("shard.order"),
	"N":   numbered("shard.progress"),
	"Ok":  numbered("op.Opened"),
	"Oo":  numbered("control.openRecord"),
	"Op":  numbered("[]letters.Abandon"),
	"Ou":  numbered("control.unpaid"),
	"P":   numbered("op.Connect"),
	"Q":   numbered("shard.lead"),
	"Rd":  numbered("shard.debt"),
	"Ru":  numbered("shard.doubtedPart"),
	"S":   numbered("shard.keptBlob"),
	"U":   numbered("stray.Commitment"),
	"Y":   numbered("channel.fork"),
	"f":   numbered("chain.Fate"),
	"hc":  numbered("htlcswitch.lastCopy"),
	"hl":  numbered("htlcswitch.lostForward"),
	"hn":  numbered("htlcswitch.naming"),
	"ho":  numbered("htlcswitch.orphanage"),
	"hr":  numbered("htlcswitch.review"),
	"hs":  numbered("htlcswitch.set"),
	"me":  numbered("mail.overrides"),
	"ml":  inLetters(inMessage(namedMessages)),
	"r":   numbered("op.Splice"),
	"sf":  numbered("op.Settlement"),
	"sh":  numbered("settlement.head"),
	"sm":  numbered("settlement.member"),
	"so":  numbered("settlement.record"),
	"sr":  numbered("wallet.refund"),
	"wc":  numbered("wallet.coin"),
	"wm":  numbered("wallet.published"),
	"wp":  numbered("wallet.published"),
	"ws":  numbered("wallet.state"),
	"ww":  numbered("op.Withdrawal"),
	"z":   numbered("op.Channel"),
}

// A live channel's keys are 'c', its alias, and at kindAt the kind of row.
const kindAt = 9

var namedChannelRows = map[byte]conversion{
	'b': numbered("channel.slowState"),
	'c': numbered("channel.spliceRecord"),
	'x': numbered("onchain.Snapshot"),
	'y': numbered("onchain.state"),
}

// namedMessages are the events and letters that hold names, by their numbers.
var namedMessages = map[uint16]conversion{
	119: numbered("op.Channel"),
	145: numbered("op.Splice"),
	150: numbered("op.Settlement"),
	173: flattened[paymentRow],
	178: flattened[invoiceRow],
	209: numbered("op.Deposit"),
	226: numbered("op.Wake"),
	227: numbered("op.Resized"),
	262: numbered("op.Shortfall"),
	321: numbered("htlcswitch.part"),
	323: numbered("htlcswitch.result"),
	324: numbered("htlcswitch.naming"),
	325: numbered("htlc.Reversal"),
	326: numbered("htlc.Unclaimable"),
	329: numbered("htlcswitch.recall"),
	330: numbered("htlc.Recalled"),
	331: numbered("htlcswitch.unsealed"),
	332: numbered("htlcswitch.describe"),
	333: numbered("htlc.Unclaimable"),
	336: numbered("htlcswitch.lostForward"),
	337: numbered("htlcswitch.lostPayer"),
	400: numbered("letters.Muster"),
	401: numbered("letters.Mustered"),
	402: numbered("letters.Waiting"),
	403: numbered("letters.Order"),
	404: numbered("letters.Report"),
	405: numbered("letters.Forewarn"),
	420: numbered("letters.Propose"),
	421: numbered("letters.Fund"),
	422: numbered("letters.Abandon"),
	423: numbered("letters.Granted"),
	424: numbered("letters.Opening"),
	425: numbered("letters.NeedCoins"),
	426: numbered("letters.ReleaseCoins"),
	427: numbered("letters.Publish"),
	428: numbered("letters.Forget"),
	429: numbered("letters.Earmark"),
	430: numbered("letters.CoinSpent"),
	431: numbered("letters.FindClose"),
	432: numbered("letters.CloseFound"),
	433: numbered("letters.Lapse"),
	460: numbered("letters.OpenChannel"),
	461: numbered("letters.ChannelOpened"),
	462: numbered("letters.Unpaid"),
}

func namedPrefixes() []string {
	prefixes := slices.AppendSeq([]string{"c"}, maps.Keys(namedTables))
	slices.Sort(prefixes)
	return prefixes
}

func numberRow(s group.Store, key, value []byte) error {
	var convert conversion
	if key[0] == 'c' {
		convert = namedChannelRows[key[kindAt]]
	}
	for n := 1; n <= min(len(key), 3) && convert == nil; n++ {
		convert = namedTables[string(key[:n])]
	}
	if convert == nil {
		return nil
	}
	return rewriteValue(convert)(s, key, value)
}

// letters are those that one step sent to one group.
type letters [][]byte

func (l *letters) Walk(w *codec.Walker) {
	codec.List(w, l, func(letter *[]byte, w *codec.Walker) { codec.Bytes(w, letter) })
}

func inLetters(convert conversion) conversion {
	return func(old []byte) ([]byte, error) {
		var list letters
		err := codec.Unmarshal(old, &list)
		for i := 0; i < len(list) && err == nil; i++ {
			list[i], err = convert(list[i])
		}
		return codec.Marshal(&list), err
	}
}
