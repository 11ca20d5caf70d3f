package celltable

// measureSealedBlocks returns the size of a prefix of data whose count blocks pass VerifyBlock. It checks
// four at a time, which hides the latency of the CRC instruction. It requires only encoding.HasVectors.
//
//go:noescape
func measureSealedBlocks(data []byte, fileOffset int64) (sizeBytes int)
