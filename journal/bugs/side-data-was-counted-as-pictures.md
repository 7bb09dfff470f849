# Side data was counted as pictures

An independent test of the camera's side found it (reports-3). A third of the pictures were thinned out.

**Cause.** Each message with a new timestamp began a picture.

**Fix.** A message of SEI alone joins the next picture.

**Test.** `messages_of_side_data_are_no_pictures`
