package lnwire

// patientRecord is the odd TLV type of CommitmentSigned.Patient.
const patientRecord = 41101

// Hurry takes back the Patient of the sender's last CommitmentSigned.
type Hurry struct {
	On
	Extension
}

// Type implements Message.
func (*Hurry) Type() Type { return TypeHurry }

func (m *Hurry) layout(c *Coder) { m.code(c) }
