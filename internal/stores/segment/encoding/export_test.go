package encoding

type (
	TextCodec = textCodec
)
