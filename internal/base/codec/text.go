package codec

import (
	"bytes"
	"fmt"
	"os"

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

// ReadTextFile returns the content of the file at path, converted to UTF-8 if it has a byte order mark.
// Other content is not validated, because the comments of a PEM file can have any encoding.
func ReadTextFile(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	return text, err
}
