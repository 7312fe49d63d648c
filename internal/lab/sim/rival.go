package sim

import "slices"

// payAgain has another phone pay an invoice that has just been paid. The rule is that it never loses that money.
func (p *payment) payAgain() {
	w := p.from.world
	if !w.corner.repeats || !w.storming || p.rival != nil || p.intent == keysend || !p.forwarded() || p.to.node.standard {
		return
	}
	p.rival = pick(w, where(w.openEnds(), func(e *end) bool { return !slices.Contains([]*node{w.hub, p.from.node, p.to.node}, e.node) })...)
	if p.rival == nil {
		return
	}
	order := *p.order
	order.Key, order.Channel = w.newKey(), p.rival.alias
	p.rival.node.call(p.rival.node.shardOf(order.Hash[:]), &order, nil)
}

func (p *payment) checkRival() {
	if e := p.rival; e != nil && e.honest() && p.to.node.sound() {
		e.count("second payers")
		if l := e.legOf(p.order.Hash); l.fate == delivered {
			e.fail("%v was also collected from %v: %v", p, e.node, l)
		}
	}
}
