# A loss can use a weight of no stage unseen

**Fixed.** WRONG

**Found by** a model reading [the project's records](a-loss-uses-a-weight-of-no-stage.md) (K36).

**How it showed.** Without `Part(model=)`, or if it was compiled, the loss trained against values that its own script drew.

**First fix.** Layers were noted as torch puts them together, copies or unpickles them, so a stage knows the model that it was cut from, even once the script has dropped that. A compiled loss notes the parameters that it reads, which are looked up afterwards. Both are now refused by name. A teacher is not (`test_a_teacher_is_no_part_of_the_model`).

The loss's graph is walked too. Any weight that it gives a gradient to must be the stage's, as an embedding that another stage trains is not, even if no module has ever held both.

**What that left.** Without `model=`: a frozen head that was never in one module with the stage. Such a head looks like a teacher that was loaded from a file. With one seed the script is even right, as with a fixed random target, and its trainer sees nothing else if the seeds differ. So no trainer can refuse it alone.

**Fix.** Without `model=`, [a loss may read no parameter outside its stage](../573-what-a-wrapper-cannot-see.md). The noting of layers is gone.

**What lost.** To compare such weights between trainers. A loss may use other ones for each microbatch, as with a head for each task, and sound trainers would then be refused.

**Tests.** `test_so_is_any_that_the_loss_would_train_though_no_module_has_it_with_the_stage`, and `test_a_loss_with_a_weight_of_no_stage_is_refused_without_the_whole_model_too`, and `test_so_is_a_head_that_only_a_later_microbatch_uses`.

**Cost.** A script that has loaded the right head by itself is refused too, and so is any teacher, until the stage is given as its own `model`. The first advice, to give the student, renamed a running pipeline's tensors. A teacher that gets gradients must be frozen.
