package record

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
)

// clockSlack is how far the hosts' clocks may be apart, in seconds.
const clockSlack = 0.1

// Deed is a line in the log of a host: a fault or an exit.
type Deed struct {
	Fault *Fault `json:",omitempty"`
	Exit  *Exit  `json:",omitempty"`
	// Turn names a fault that every host has a part in.
	Turn string `json:",omitempty"`
}

// Append adds the deed to a log.
func (d Deed) Append(path string) error {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(file).Encode(d), file.Close())
}

// Add enters a deed that was timed by the record's own clock.
func (r *Record) Add(d Deed) {
	if d.Fault != nil {
		r.Faults = append(r.Faults, *d.Fault)
	}
	if d.Exit != nil {
		r.Exits = append(r.Exits, *d.Exit)
	}
}

// Merge enters the hosts' logs, one after another. A machine was cut off only while every host that
// logged the cut had it in force.
func (r *Record) Merge(logs io.Reader) error {
	cuts := map[string]int{}
	for in := json.NewDecoder(logs); ; {
		var d Deed
		if err := in.Decode(&d); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("a host's log: %w", err)
		}
		if f := d.Fault; f != nil && f.Kind == Isolate {
			f.Start, f.End = f.Start+clockSlack, f.End-clockSlack
			if i, known := cuts[d.Turn]; known && d.Turn != "" {
				r.Faults[i].Start, r.Faults[i].End = max(r.Faults[i].Start, f.Start), min(r.Faults[i].End, f.End)
				continue
			}
			cuts[d.Turn] = len(r.Faults)
		}
		r.Add(d)
	}
}
