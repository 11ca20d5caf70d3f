package inflate

import "golang.org/x/sys/cpu"

const (
	// One iteration of the assembly loads a word after three refills, and writes two literals and a match with its overrun.
	inputMarginBytes  = 3 * 8
	outputMarginBytes = 2 + maxMatchBytes + 64
	// maxCallBytes bounds the output of one call, which cannot be preempted.
	maxCallBytes = 1 << 20

	resultAtLimit    = 0
	resultEndOfBlock = 1
	resultCorrupt    = 2
)

var hasBMI2 = cpu.X86.HasBMI2

// decodeAwayFromEnds decodes symbols while the input and the output have their margins.
// isFinished is true at the end of the block, and with an error.
func (d *decoder) decodeAwayFromEnds(c *codes) (isFinished bool, err error) {
	inputLimit, outputLimit := len(d.input)-inputMarginBytes, len(d.output)-outputMarginBytes
	if d.inputOffset >= inputLimit || d.outputOffset >= outputLimit || !hasBMI2 {
		return false, nil
	}
	result := decodeSymbolsBMI2(d, c, inputLimit, min(outputLimit, d.outputOffset+maxCallBytes))
	if result == resultCorrupt {
		return true, errCorrupt
	}
	return result == resultEndOfBlock, nil
}

//go:noescape
func decodeSymbolsBMI2(d *decoder, c *codes, inputLimit, outputLimit int) (result int)
