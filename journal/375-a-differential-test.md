# A differential test of the clients

Ordinary scripts had trained wrongly in 31 ways, most of them where two options met. Each mode's own test fixed the
other options, so none could see that.

`scripts/differential` draws from a seed a way in, its options, odd batches and a fault. It runs that on real
processes, and redoes the run in plain PyTorch, in modules that import nothing of the product.
