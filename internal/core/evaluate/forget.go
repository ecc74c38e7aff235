package evaluate

// Forget drops the writer's hold on the last write's record and cells, which may point into a large command.
func (w *Writer) Forget() {
	w.record = nil
	w.parts = nil
}
