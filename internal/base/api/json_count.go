package api

import "github.com/torvik/tombline/internal/base/status"

const (
	// A JSON body may have an array element for each bodyBytesPerElement of its size limit, and at least minElementLimit.
	bodyBytesPerElement, minElementLimit = 128, 16 << 10
	// membersPerElement gives the limit on the members of objects.
	membersPerElement = 4
	// decodedElementBytes is a decoded element in a grown slice, and decodedMemberBytes an entry of a map.
	decodedElementBytes, decodedMemberBytes = 256, 64
	// maxJSONDepth is that of package json.
	maxJSONDepth = 10_000
)

// jsonCounter counts the values of a JSON body before a decoder allocates them, because two bytes can become over 100.
type jsonCounter struct {
	maxElementCount, elementCount, memberCount int64
	// openBrackets has the first character of each array and object that has not ended.
	openBrackets          []byte
	isInString, isEscaped bool
	// expectsItem is set where the next token starts an element or a member, unless it ends their list.
	expectsItem bool
}

func newJSONCounter(maxBodyBytes int64) *jsonCounter {
	return &jsonCounter{maxElementCount: max(maxBodyBytes/bodyBytesPerElement, minElementLimit)}
}

// addText counts the next piece of the body, and returns status.InvalidArgument beyond a limit. It leaves syntax errors to the decoder.
func (c *jsonCounter) addText(text []byte) error {
	for _, character := range text {
		switch {
		case c.isInString:
			c.isInString, c.isEscaped = c.isEscaped || character != '"', !c.isEscaped && character == '\\'
		case character <= ' ':
		case character == ',':
			c.expectsItem = len(c.openBrackets) > 0
		case character == ']' || character == '}':
			c.openBrackets, c.expectsItem = c.openBrackets[:max(len(c.openBrackets)-1, 0)], false
		default:
			if c.expectsItem && c.openBrackets[len(c.openBrackets)-1] == '[' {
				c.elementCount++
			} else if c.expectsItem {
				c.memberCount++
			}
			c.isInString, c.expectsItem = character == '"', character == '[' || character == '{'
			if c.expectsItem && len(c.openBrackets) <= maxJSONDepth {
				c.openBrackets = append(c.openBrackets, character)
			}
		}
	}
	if c.elementCount > c.maxElementCount {
		return status.Errorf(status.InvalidArgument, "the arrays of the body have more than %d elements", c.maxElementCount)
	} else if maxMemberCount := membersPerElement * c.maxElementCount; c.memberCount > maxMemberCount {
		return status.Errorf(status.InvalidArgument, "the objects of the body have more than %d members", maxMemberCount)
	}
	return nil
}

func (c *jsonCounter) estimateDecodedBytes() int64 {
	return c.elementCount*decodedElementBytes + c.memberCount*decodedMemberBytes
}
