package workload

import (
	"math"
	"math/rand/v2"
	"time"
)

// Spread is a log-normal distribution clipped at Max, or a constant if P99 equals Median.
type Spread struct{ Median, P99, Max float64 }

// z99 is the 99th percentile of the standard normal distribution.
const z99 = 2.3263478740408408

func constant(v float64) Spread { return Spread{v, v, v} }

func (s Spread) draw(r *rand.Rand) float64 {
	if s.P99 == s.Median {
		return s.Median
	}
	return min(s.Median*math.Exp(math.Log(s.P99/s.Median)/z99*r.NormFloat64()), s.Max)
}

// Point is a corner of a Curve.
type Point struct{ Seconds, Value float64 }

// Curve is a value over time: straight between its points and flat beyond them. It is never empty.
type Curve []Point

// At returns the value at time t.
func (c Curve) At(t time.Duration) float64 {
	value, _, _ := c.segment(t.Seconds())
	return value
}

// Peak returns the highest value.
func (c Curve) Peak() float64 {
	var peak float64
	for _, p := range c {
		peak = max(peak, p.Value)
	}
	return peak
}

// Lowest returns the lowest value.
func (c Curve) Lowest() float64 {
	lowest := c[0].Value
	for _, p := range c {
		lowest = min(lowest, p.Value)
	}
	return lowest
}

// segment returns the value at t, and the slope and the end of the straight part that t is on.
func (c Curve) segment(t float64) (value, slope, end float64) {
	if t < c[0].Seconds {
		return c[0].Value, 0, c[0].Seconds
	}
	for i, next := range c[1:] {
		if t < next.Seconds {
			slope = (next.Value - c[i].Value) / (next.Seconds - c[i].Seconds)
			return c[i].Value + slope*(t-c[i].Seconds), slope, next.Seconds
		}
	}
	return c[len(c)-1].Value, 0, math.Inf(1)
}

// area integrates the curve over [0, until).
func (c Curve) area(until float64) (sum float64) {
	for t := 0.0; t < until; {
		value, slope, end := c.segment(t)
		end = min(end, until)
		sum += (value + slope*(end-t)/2) * (end - t)
		t = end
	}
	return sum
}

// advance returns the time at which the area under the curve from t reaches area, or infinity.
func (c Curve) advance(t, area float64) float64 {
	for area > 0 {
		value, slope, end := c.segment(t)
		if math.IsInf(end, 1) {
			return t + area/value
		}
		whole := (value + slope*(end-t)/2) * (end - t)
		if area <= whole {
			// The root of value*x + slope*x*x/2 = area, in the form that also holds for no slope.
			return t + 2*area/(value+math.Sqrt(max(0, value*value+2*slope*area)))
		}
		t, area = end, area-whole
	}
	return t
}

func seconds(s float64) time.Duration { return time.Duration(math.Round(s * float64(time.Second))) }
