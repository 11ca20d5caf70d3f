package transport

import (
	"encoding"
	"encoding/json"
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
// as the zero value.
func AppendEncoded[T any](dst []byte, value *T) ([]byte, error) {
	if value == nil {
		value = new(T)
	}
	if codec, ok := any(value).(binaryCodec); ok {
		return codec.AppendBinary(dst)
	}
	encoded, err := json.Marshal(value)
	return append(dst, encoded...), err
}

// Decode reverses AppendEncoded. The result of a binary encoding may alias data.
func Decode[T any](data []byte) (*T, error) {
	value := new(T)
	if codec, ok := any(value).(binaryCodec); ok {
		return value, codec.UnmarshalBinary(data)
	}
	return value, json.Unmarshal(data, value)
}

// canAliasInput reports whether value, a result of Decode, may refer to its input.
func canAliasInput(value any) bool {
	_, ok := value.(binaryCodec)
	return ok
}
