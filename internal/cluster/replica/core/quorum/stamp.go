package quorum

import (
	"encoding/binary"
	"errors"
	"slices"
)

// A stamp is an encoded Membership, as it is stored and as it ends each packet between replicas. It is read from its end:
//
//	voters after the third   u16 each
//	epoch                    u32
//	three voters, In, Out    u16 each
//	flags                    u8: bit 0 is Joint, bits 1 and 2 the sideline, and the rest count the voters after the third
const (
	MinStampBytes = 4 + 2*(MinReplicas+2) + 1
	MaxStampBytes = MinStampBytes + 2*(MaxReplicas-MinReplicas)

	sidelineShift, sidelineMask = 1, 3
	extraVotersShift            = 3
)

// AppendTo appends the stamp.
func (c Membership) AppendTo(data []byte) []byte {
	seats := &c.Voters.seats
	flags := c.sideline << sidelineShift
	for i := MinReplicas; i < c.Voters.count; i++ {
		data = binary.BigEndian.AppendUint16(data, uint16(seats[i]))
		flags += 1 << extraVotersShift
	}
	data = binary.BigEndian.AppendUint32(data, c.Epoch)
	for _, machine := range [...]int{seats[0], seats[1], seats[2], c.In, c.Out} {
		data = binary.BigEndian.AppendUint16(data, uint16(machine))
	}
	if c.Joint {
		flags |= 1
	}
	return append(data, flags)
}

// CutStamp splits off the stamp that data ends with. That is nil if data is too short.
func CutStamp(data []byte) (before, stamp []byte) {
	if len(data) < MinStampBytes {
		return data, nil
	}
	at := len(data) - MinStampBytes - 2*int(data[len(data)-1]>>extraVotersShift)
	if at < 0 {
		return data, nil
	}
	return data[:at], data[at:]
}

// StampEpoch reads only the epoch.
func StampEpoch(stamp []byte) uint32 {
	return binary.BigEndian.Uint32(stamp[len(stamp)-MinStampBytes:])
}

var errBadMembership = errors.New("malformed list of a group's machines")

// Decode reads a whole stamp, and checks it.
func Decode(data []byte) (Membership, error) {
	if before, stamp := CutStamp(data); stamp == nil || len(before) > 0 || len(stamp) > MaxStampBytes {
		return Membership{}, errBadMembership
	}
	at := func(list []byte, i int) int { return int(int16(binary.BigEndian.Uint16(list[2*i:]))) }
	flags, fixed := data[len(data)-1], data[len(data)-MinStampBytes+4:]
	voters := []int{at(fixed, 0), at(fixed, 1), at(fixed, 2)}
	for i := range int(flags >> extraVotersShift) {
		voters = append(voters, at(data, i))
	}
	c := Membership{StampEpoch(data), VotersOf(voters...), at(fixed, 3), at(fixed, 4), flags&1 != 0, flags >> sidelineShift & sidelineMask}
	for i, machine := range voters {
		if machine < 0 || machine >= MaxMachines || slices.Index(voters, machine) != i {
			return c, errBadMembership
		}
	}
	switch {
	case c.sideline != 0 && len(voters) > MinReplicas,
		c.Moving() && !c.Cancelled().CanMove(c.Out, c.In),
		c.In == Nobody && c.Joint != c.Moving():
		return c, errBadMembership
	}
	return c, nil
}
