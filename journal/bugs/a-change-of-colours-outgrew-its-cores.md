# A change of colours outgrew its cores

**Found by.** A review of the known issues (K72).

**How it showed.** Tiling took up to twice the CPU that an ingest had reserved, once a stream changed in mid-take to colours that must be converted.

**Cause.** Only a decoder's first picture was asked.

**Fix.** Each picture is, and the call then reserves the cores for converting, as far as they are free. If they are not, its encoder narrows the picture as it always has.

**Test.** `a_stream_whose_colours_come_to_need_converting_is_given_the_cores_for_that`.
