package command

// takeFields makes words the arguments. Every stride'th one names a field.
func (c *Command) takeFields(words [][]byte, stride int) *Error {
	for index := 0; index < len(words); index += stride {
		if size := len(words[index]); size > MaxKeyBytes {
			return Errorf(Invalid, "field name is too large: %d bytes, and the limit is %d", size, MaxKeyBytes)
		}
	}
	c.Arguments = words
	return nil
}

func parseFields(c *Command, words [][]byte) *Error { return c.takeFields(words, 1) }

func parseHashSet(c *Command, words [][]byte) *Error {
	if len(words)%2 != 0 {
		return errArity
	}
	return c.takeFields(words, 2)
}

func parseHashIncrement(c *Command, words [][]byte) *Error {
	if err := c.takeFields(words[:1], 1); err != nil {
		return err
	}
	return parseIncrement(c, words[1:])
}
