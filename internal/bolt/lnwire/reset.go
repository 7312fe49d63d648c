package lnwire

// ChannelReset says that the sender has taken one channel offline, as if the connection had ended. The
// receiver does the same, and each sends channel_reestablish when it is ready to go on.
type ChannelReset struct {
	On
	Reason string
	Extension
}

// Type implements Message.
func (*ChannelReset) Type() Type { return TypeChannelReset }

func (m *ChannelReset) layout(c *Coder) {
	m.code(c)
	c.Text(&m.Reason)
}
