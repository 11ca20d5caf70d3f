package codec

import (
	"bytes"
	"fmt"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// DecodeText returns the text of a file in UTF-8, or in UTF-16 with a byte order mark.
func DecodeText(content []byte) (string, error) {
	decoded, _, err := transform.Bytes(unicode.BOMOverride(encoding.UTF8Validator), content)
	if err != nil {
		return "", fmt.Errorf("line %d is not UTF-8 text: save the file as UTF-8", 1+bytes.Count(decoded, []byte("\n")))
	}
	return string(decoded), nil
}
