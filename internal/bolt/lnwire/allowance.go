package lnwire

// allowanceRecord is the odd TLV type of ChannelReestablish.Allowance.
const allowanceRecord = 41111

// Allowance says how many HTLCs with an output its receiver may have on offer from now on. It needs Allowances.
type Allowance struct {
	On
	Outputs uint16
	Extension
}

// Type implements Message.
func (*Allowance) Type() Type { return TypeAllowance }

func (m *Allowance) layout(c *Coder) {
	m.code(c)
	c.U16(&m.Outputs)
}

// AllowanceAck answers an Allowance. It follows every HTLC that was offered under an earlier one.
type AllowanceAck struct {
	On
	Extension
}

// Type implements Message.
func (*AllowanceAck) Type() Type { return TypeAllowanceAck }

func (m *AllowanceAck) layout(c *Coder) { m.code(c) }
