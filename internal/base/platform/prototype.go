package platform

import "os"

// Prototype names the design under measurement. None of them handles failures.
var Prototype = os.Getenv("TOMBLINE_PROTOTYPE")
