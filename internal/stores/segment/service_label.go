package segment

import (
	"bytes"
	"slices"
)

// ServiceLabel is the label form of service.name. The label of a resource is the text of its
// first attribute whose key has that form, which is nearly always a string under service.name.
const ServiceLabel = "service_name"

// labelExceptions states how the ServiceLabel of the resources of a file can differ from their service.name.
type labelExceptions uint8

const (
	// exceptionOnlyLabel is set if a resource has the label and no service.name.
	exceptionOnlyLabel labelExceptions = 1 << iota
	// exceptionOtherValue is set if a service.name is no string, or differs from the label.
	exceptionOtherValue
)

// findLabelExceptions takes the results of findServiceValues.
func findLabelExceptions(serviceValue, labelValue []byte) labelExceptions {
	switch {
	case labelValue == nil:
		return 0
	case serviceValue == nil:
		return exceptionOnlyLabel
	case bytes.Equal(serviceValue, labelValue) && (serviceValue[0] == stringValueTag || bytes.Equal(serviceValue, emptyServiceValue)):
		return 0
	}
	return exceptionOtherValue
}

// resolveServiceLabel returns s, or a copy whose ServiceNames and NeedsOnlyServiceName
// hold for the service.name of the file with header.
func (s *Selection) resolveServiceLabel(header *Header) *Selection {
	exceptions := header.LabelExceptions
	if header.isVersion1 || header.Counts.Services.Count == 0 {
		exceptions = exceptionOtherValue
	}
	if !s.UsesServiceLabel || exceptions == 0 {
		return s
	}
	resolved := *s
	resolved.ServiceNames, resolved.NeedsOnlyServiceName = nil, false
	if exceptions == exceptionOnlyLabel && len(s.ServiceNames) > 0 {
		resolved.ServiceNames = append(slices.Clip(s.ServiceNames), "")
	}
	return &resolved
}

// listServiceValues returns the results of getServiceValue that Selection.ServiceNames selects.
func listServiceValues(names []string) (values [][]byte) {
	for _, name := range names {
		if values = append(values, encodeServiceName(name)); name == "" {
			values = append(values, nil, emptyServiceValue)
		}
	}
	return values
}
