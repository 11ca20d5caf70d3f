package client

import (
	"encoding/json"
	"strconv"
)

// minRoundedInteger is the magnitude from which a float64 or its shortest form can differ from an integer.
const minRoundedInteger = 1 << 53

// statisticsFields is Statistics without its methods.
type statisticsFields Statistics

// encodedStatistics replaces the bounds of statisticsFields.
type encodedStatistics struct {
	Count uint64          `json:"count"`
	Min   json.RawMessage `json:"min"`
	Max   json.RawMessage `json:"max"`
	*statisticsFields
}

// MarshalJSON writes MinInteger and MaxInteger, unless 0, in place of Min and Max.
func (s Statistics) MarshalJSON() (_ []byte, err error) {
	if s.MinInteger == 0 && s.MaxInteger == 0 {
		return json.Marshal(statisticsFields(s))
	}
	encoded := encodedStatistics{Count: s.Count, statisticsFields: (*statisticsFields)(&s)}
	if encoded.Min, err = encodeBound(s.Min, s.MinInteger); err != nil {
		return nil, err
	}
	if encoded.Max, err = encodeBound(s.Max, s.MaxInteger); err != nil {
		return nil, err
	}
	return json.Marshal(encoded)
}

func encodeBound(rounded float64, integer int64) ([]byte, error) {
	if integer != 0 {
		return json.Marshal(integer)
	}
	return json.Marshal(rounded)
}

// UnmarshalJSON is the inverse of MarshalJSON.
func (s *Statistics) UnmarshalJSON(data []byte) error {
	var bounds struct{ Min, Max json.Number }
	if err := json.Unmarshal(data, &bounds); err != nil {
		return err
	}
	s.MinInteger, s.MaxInteger = parseLargeInteger(bounds.Min), parseLargeInteger(bounds.Max)
	return json.Unmarshal(data, (*statisticsFields)(s))
}

func parseLargeInteger(text json.Number) int64 {
	if integer, err := strconv.ParseInt(string(text), 10, 64); err == nil && (integer >= minRoundedInteger || integer <= -minRoundedInteger) {
		return integer
	}
	return 0
}
