package lnwire

// The odd TLV types of CommitmentSigned.Patient and Stays.
const (
	patientRecord = 41101
	staysRecord   = 41103
)

// Hurry takes back the Patient and Stays of the sender's last CommitmentSigned.
type Hurry struct {
	On
	Extension
}

// Type implements Message.
func (*Hurry) Type() Type { return TypeHurry }

func (m *Hurry) layout(c *Coder) { m.code(c) }
