package transport

import (
	"bytes"
	"encoding"
	"encoding/json"
	"fmt"

	"github.com/torvik/tombline/internal/base/version"
)

// binaryCodec is a type with its own encoding.
type binaryCodec interface {
	encoding.BinaryAppender
	encoding.BinaryUnmarshaler
}

// Releaser is an optional interface of a request type with a binary encoding.
// The transport calls Release on a request that it decoded, after the handler
// has returned and the response is encoded, and then recycles the bytes that it
// passed to UnmarshalBinary. It does not call Release in a local call.
type Releaser interface {
	Release()
}

// AppendEncoded appends the encoding of value to dst: that of AppendBinary if
// *T has both AppendBinary and UnmarshalBinary, else JSON. A nil value encodes
// as the zero value. A JSON value must pass version.CheckFields at clusterVersion.
func AppendEncoded[T any](dst []byte, value *T, clusterVersion version.Version) ([]byte, error) {
	if value == nil {
		value = new(T)
	}
	if codec, ok := any(value).(binaryCodec); ok {
		return codec.AppendBinary(dst)
	}
	if err := version.CheckFields(value, clusterVersion); err != nil {
		return dst, err
	}
	encoded, err := json.Marshal(value)
	return append(dst, encoded...), err
}

// Decode reverses AppendEncoded. An unknown JSON field is an error. The result of a binary encoding may alias data.
func Decode[T any](data []byte) (*T, error) {
	value := new(T)
	if codec, ok := any(value).(binaryCodec); ok {
		return value, codec.UnmarshalBinary(data)
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); err != nil {
		return value, err
	}
	if trailingBytes := int64(len(data)) - decoder.InputOffset(); trailingBytes > 0 {
		return value, fmt.Errorf("%d bytes follow the JSON value", trailingBytes)
	}
	return value, nil
}

// DecodeKnownFields is Decode, but ignores unknown JSON fields. It is for what releases without a cluster version have stored.
func DecodeKnownFields[T any](data []byte) (*T, error) {
	if value := new(T); !canAliasInput(value) {
		return value, json.Unmarshal(data, value)
	}
	return Decode[T](data)
}

// canAliasInput reports whether value, a result of Decode, may refer to its input.
func canAliasInput(value any) bool {
	_, ok := value.(binaryCodec)
	return ok
}
